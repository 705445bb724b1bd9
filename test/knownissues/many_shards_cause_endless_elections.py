"""Trigger: three nodes with four processors each start a cluster of 8,000 shards. There is no load.
Expected: every shard has a leader.
Actual: each leader sorts all of its node's groups every 3 s. That saturates the nodes, and elections never end.
Control: 2,000 shards.
"""

import time

from harness.cluster import Cluster
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    shard_count = 2000 if is_control else 8000
    cluster = Cluster(3, server_arguments=())
    cluster.start_nodes()
    result = cluster.nodes[0].run_command("cluster", "init", "--nodes", 3, "--shards", shard_count, "--timeout", "60s")
    time.sleep(40)
    leaderless_count = sum(node.read_metric('kavrel_node_replicas{state="leaderless"}') for node in cluster.nodes)
    log_message(f"cluster init: exit status {result.returncode}; {leaderless_count} replicas have no leader 40 s later")
    return result.returncode != 0 or leaderless_count > shard_count // 100


run_scenario(has_bug_shown)
