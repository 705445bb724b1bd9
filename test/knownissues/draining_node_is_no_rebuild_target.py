"""Trigger: in a cluster of three, node4 is added and node3 is drained. node4 dies after it has taken some shards.
Expected: after replace-after, node3 rebuilds them.
Actual: they keep two copies.
Control: the drain is canceled first.
"""

import time

from harness.cluster import Cluster
from harness.scenario import require, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    gateway, _, drained = cluster.initialize(24)
    gateway.put_objects([f"key{index}" for index in range(240)], 256 << 10)
    for setting in ("replace-after", "5s"), ("repair-rate", "2MiB"), ("pause-rebalance", "true"):
        gateway.require_command("config", "set", *setting)
    added = cluster.add_node("zone4")
    added.start()
    require(added.client.send_until_answered("HEAD", "/photos").status == 200, f"{added.name} did not join")
    gateway.start_command("node", "drain", drained.name)
    time.sleep(12)
    if is_control:
        gateway.require_command("node", "drain", drained.name, "--cancel")
    added.stop()
    gateway.require_command("config", "set", "repair-rate", "0")
    time.sleep(45)
    return not gateway.wait_healed(60)


run_scenario(has_bug_shown)
