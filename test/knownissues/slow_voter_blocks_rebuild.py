"""Trigger: node3 has a round trip of 450 ms, and node2 is wiped and started. There is no load.
Expected: the shards are rebuilt within seconds.
Actual: no ReadIndex completes, so the shards of both nodes never get a third voter, and the status is UNAVAILABLE.
Control: a round trip of 350 ms.
"""

import time

from harness.cluster import Cluster
from harness.proxy import DelayProxy
from harness.scenario import run_scenario, wait_until


def has_bug_shown(is_control):
    # With seven nodes, the control group has five voters and does not depend on node2 and node3.
    cluster = Cluster(7)
    proxy = DelayProxy(cluster)
    gateway, wiped, *_ = cluster.initialize(24)
    gateway.put_objects([f"key{index}" for index in range(240)], 4096)
    proxy.set_delay(0.175 if is_control else 0.225, cluster.nodes[2])
    time.sleep(8)
    wiped.wipe()
    wiped.start()

    def is_rebuilt():
        shards = gateway.get_status("--all-shards")["shards"]
        return all(sum(replica["role"] == "voter" and replica["answering"] for replica in shard["replicas"]) >= 3 for shard in shards)

    return not wait_until(is_rebuilt, 90, 2)


run_scenario(has_bug_shown)
