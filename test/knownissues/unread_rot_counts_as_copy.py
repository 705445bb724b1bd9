"""Trigger: one byte of a body in a sealed segment rots, and its node is rebuilt with an empty data directory.
Expected: every copy is intact when `wait-healed` exits with 0.
Actual: the body is indexed from the segment's footer without being hashed, and `verify` finds it corrupt.
Control: no rot.
"""

import signal
import time

from harness.cluster import Cluster
from harness.disks import BLOCK_SIZE, invert_byte, list_files
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    body_directory = cluster.directory + "/bodies"
    cluster.nodes[2].extra_arguments += ["--body-dir", body_directory]
    gateway, _, node = cluster.initialize(2)
    gateway.put_objects([f"key{index}" for index in range(20)], 100_000)
    gateway.require_command("wait-healed")
    node.stop(signal.SIGTERM)
    node.start()  # This seals the open segments.
    time.sleep(5)
    node.stop(signal.SIGTERM)
    if not is_control:
        invert_byte(list_files(body_directory, ".segment")[0], BLOCK_SIZE)
    node.wipe()
    node.start()
    time.sleep(2)
    gateway.require_command("wait-healed")
    return gateway.run_command("verify").returncode != 0


run_scenario(has_bug_shown)
