"""Trigger: the storage nodes are down for 215 s while an idle gateway keeps running. After the cluster has healed,
one storage node is paused, and the gateway gets 24 DELETEs.
Expected: each succeeds after the election.
Actual: those that first went to the paused leader get 503, because their predicted epoch is not open.
Control: the storage nodes start again immediately.
"""

import collections
import signal
import time

from harness.cluster import Cluster
from harness.scenario import log_message, map_concurrently, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    storage_nodes, gateway = cluster.initialize(6), cluster.start_gateway()
    keys = [f"key{index}" for index in range(24)]
    gateway.put_objects(keys, 10)
    gateway.require_command("wait-healed")
    for node in storage_nodes:
        node.stop()
    time.sleep(0 if is_control else 215)
    for node in storage_nodes:
        node.start()
    gateway.require_command("wait-healed")
    # Leaderships return to their preferred nodes, which the gateway predicts.
    time.sleep(7)
    gateway.require_command("wait-healed")
    storage_nodes[0].process.send_signal(signal.SIGSTOP)
    statuses = collections.Counter(map_concurrently(lambda key: gateway.client.send_request("DELETE", f"/photos/{key}").status, keys, len(keys)))
    log_message(statuses)
    return set(statuses) != {204}


run_scenario(has_bug_shown)
