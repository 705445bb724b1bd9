"""Trigger: node1 is off and replaced. Its former peers are drained, put in maintenance and stopped. node1 returns, and the other node of its zone
fails. Nothing is restored. It shows only sometimes, because node1 does not wait while its map lists node1 itself as lost.
Expected: the shards are rebuilt on node1.
Actual: node1 keeps its old replicas until a former peer returns or both are skipped, so the shards keep two copies. status names those peers.
Control: the former peers are stopped without maintenance.
"""

import signal
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    absent, *peers = cluster.initialize(8)
    absent.require_command("config", "set", "replace-after", "2s")
    absent.put_objects([f"old{index}" for index in range(50)], 100)
    absent.stop(signal.SIGTERM)
    peers[0].put_objects([f"new{index}" for index in range(80)], 100)
    added = [cluster.add_node(f"zone{index}") for index in (1, 2, 3)]
    for node in added:
        node.start()
    time.sleep(6)
    asked = added[1]
    for node in peers:
        asked.require_command("node", "drain", node.name)
    require(asked.wait_healed(60, "--moves"), "the cluster did not heal after the drains")
    for node in peers:
        if not is_control:
            asked.require_command("node", "maintenance", node.name, "on")
        node.stop(signal.SIGTERM)
    time.sleep(6)
    absent.start()
    time.sleep(5)
    added[0].stop()
    time.sleep(5)
    is_healed = asked.wait_healed(35)
    status = asked.run_command("status").stdout
    log_message("healed:", is_healed, status, absent.read_log()[-600:])
    if is_healed:
        return False
    for node in peers:
        require(f"kavrel node skip {node.name}" in status, f"status does not name {node.name}")
        asked.require_command("node", "skip", node.name, "--yes")
    require(asked.wait_healed(30), "the cluster did not heal within 30 s of the skips, so the stall has another cause")
    return True


run_scenario(has_bug_shown)
