"""Trigger: a wiped node is down for 40 s during its rebuild, so its shard moves to a node that is too small.
Expected: the full target is replaced, and the shard heals on the wiped node.
Actual: the shard stays on the full node, with missing bodies.
Control: the wiped node is down for 5 s.
"""

import os
import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(4)
    cluster.nodes[3].extra_arguments += ["--body-dir", mount_tmpfs(96) + "/kavrel"]
    gateway, _, wiped, small = cluster.initialize(1)
    gateway.put_objects([f"key{index}" for index in range(120)], 1 << 20)
    gateway.require_command("wait-healed", "--moves", "--timeout", "60s")
    require(small.name not in gateway.require_command("object", "locate", "photos", "key0"), f"the shard starts on {small.name}")
    gateway.require_command("config", "set", "repair-rate", "2MiB")
    wiped.wipe()
    wiped.start()
    require(wait_until(lambda: any(name.endswith(".segment") for _, _, names in os.walk(wiped.data_directory) for name in names), 60), "no rebuild started")
    wiped.stop()
    time.sleep(5 if is_control else 40)
    wiped.start()
    gateway.require_command("config", "set", "repair-rate", "0")
    return not gateway.wait_healed(90)


run_scenario(has_bug_shown)
