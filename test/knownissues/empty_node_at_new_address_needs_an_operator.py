"""Trigger: one of three nodes is wiped, and starts at another address.
Expected: the cluster heals.
Actual: the node is refused until `node remove` is run.
Control: it keeps its address.
"""

import time

from harness.cluster import Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    gateway, _, node = cluster.initialize(4)
    node.wipe()
    if not is_control:
        name, node = node.name, cluster.add_node(node.zone)
        node.name = name
    node.start()
    time.sleep(3)
    return not gateway.wait_healed(60)


run_scenario(has_bug_shown)
