"""Trigger: three nodes take 50 PUT/s, and one has a round trip of 250 ms. No node fails.
Expected: `wait-healed` exits with 0.
Actual: it times out, because the slow node always lacks the newest body.
Control: no delay.
"""

import time

from harness.cluster import Cluster
from harness.proxy import DelayProxy
from harness.s3 import WriteLoad
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    proxy = DelayProxy(cluster)
    nodes = cluster.initialize(24)
    with WriteLoad(nodes[:2], 50):
        proxy.set_delay(0 if is_control else 0.125, nodes[2])
        time.sleep(8)
        return not nodes[0].wait_healed(60)


run_scenario(has_bug_shown)
