"""Trigger: the link between one node and the control leader delivers nothing. Both reach every other node.
Expected: CreateBucket through that node succeeds.
Actual: it fails, because calls to the control leader are not relayed.
Control: the link works.
"""

import time

from harness.cluster import Cluster
from harness.proxy import DelayProxy
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(6)
    proxy = DelayProxy(cluster)
    control = cluster.initialize(12)[0].get_status()["control"]
    leader, voters = cluster.find_node(control["leader"]), {replica["node"] for replica in control["replicas"]}
    gateway = next(node for node in cluster.nodes if node.name not in voters)
    proxy.set_delay(0 if is_control else 3600, leader, gateway)
    time.sleep(10)
    response = gateway.client.send_request("PUT", "/videos")
    log_message(response.status, response.body)
    return response.status != 200


run_scenario(has_bug_shown)
