"""Trigger: while node1 is drained to node4 of the same zone, node2 of another zone stops, and is rebuilt on node5.
Expected: the shard has one voter in each zone throughout.
Actual: node1 is promoted again beside node4, so the loss of their zone would take the majority.
Control: no drain.
"""

import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(3)
    drained, failed, survivor = cluster.initialize(1)
    survivor.put_objects([f"key{index}" for index in range(400)], 65536)
    for setting in ("pause-rebalance", "true"), ("replace-after", "25s"), ("repair-rate", "1MiB"):
        survivor.require_command("config", "set", *setting)
    for zone in "zone1", "zone2":
        cluster.add_node(zone).start()
    require(wait_until(lambda: survivor.get_status()["answering_node_count"] == 5, 30), "the added nodes did not join within 30 s")
    survivor.require_command("wait-healed", "--moves")
    if not is_control:
        survivor.start_command("node", "drain", drained.name)
    time.sleep(3)
    failed.stop()

    def get_roles():
        return {replica["node"]: replica["role"] for replica in survivor.get_status("--all-shards")["shards"][0]["replicas"]}

    require(wait_until(lambda: get_roles().get(failed.name) == "retiring", 90), f"{failed.name} was not replaced within 90 s")
    time.sleep(2)
    roles = get_roles()
    log_message("during the rebuild:", roles)
    require(roles.get(failed.name) == "retiring", "the rebuild ended within 2 s")
    zones = [cluster.find_node(name).zone for name, role in roles.items() if role == "voter"]
    return len(set(zones)) < len(zones)


run_scenario(has_bug_shown)
