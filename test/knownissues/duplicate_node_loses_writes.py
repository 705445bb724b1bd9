"""Trigger: node1's directory is copied to another address and started there, and the old machine starts its server too.
Later node2 restarts, and the copy and node3 crash before it has caught up.
Expected: the second process is refused, and reads give the data or 503.
Actual: the old process and node2 elect leaders, and acknowledged objects get 404.
Control: the old process is not started.
"""

import shutil
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import map_concurrently, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    original, second, third = cluster.initialize(4)
    original.stop(signal.SIGTERM)
    moved = cluster.add_node(original.zone)
    moved.name = original.name
    subprocess.run(["cp", "-a", original.data_directory, moved.data_directory], check=True)
    moved.start()
    second.require_command("wait-healed")
    time.sleep(3)
    if not is_control:
        shutil.rmtree(original.runtime_directory)
        original.start()
    time.sleep(10)
    second.stop(signal.SIGTERM)
    paths = [path for path in (f"/photos/key{index}" for index in range(20)) if third.client.send_until_answered("PUT", path, b"x", timeout=2).status == 200]
    moved.stop()
    third.stop()
    second.start()
    time.sleep(8)
    return 404 in map_concurrently(lambda path: second.client.send_request("GET", path).status, paths, 20)


run_scenario(has_bug_shown)
