"""Trigger: with replace-after 30s, a node stops for good, and the control leader restarts every 15 s.
Expected: the node's replicas are rebuilt elsewhere within 90 s.
Actual: each new control leader starts the timeout again, so they never are.
Control: no restart.
"""

import signal
import time

from harness.cluster import Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(6)
    gateway = cluster.initialize(12)[0]
    gateway.require_command("config", "set", "replace-after", "30s")
    control_voters = {replica["node"] for replica in gateway.get_status()["control"]["replicas"]}
    stopped = next(node for node in cluster.nodes if node.name not in control_voters)
    stopped.stop()
    gateway = next(node for node in cluster.nodes if node is not stopped)
    for _ in range(6):
        time.sleep(15)
        status = gateway.get_status("--all-shards")
        if not any(replica["node"] == stopped.name and replica["role"] == "voter" for shard in status["shards"] for replica in shard["replicas"]):
            return False
        if not is_control:
            leader = cluster.find_node(status["control"]["leader"])
            leader.stop(signal.SIGTERM)
            leader.start()
    return True


run_scenario(has_bug_shown)
