"""Trigger: under 200 PUT/s, node6 has a round trip of 300 ms. Another node is wiped, and then node6 is drained.
Expected: the drain finishes within seconds.
Actual: the rebuild never settles, because node6 lacks its newest bodies, and no planned move starts until the writes stop.
Control: no wipe.
"""

import time

from harness.cluster import Cluster
from harness.proxy import DelayProxy
from harness.s3 import WriteLoad
from harness.scenario import log_message, require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(6)
    gateway, wiped, slow = cluster.nodes[0], cluster.nodes[4], cluster.nodes[5]
    proxy = DelayProxy(cluster)
    with WriteLoad(cluster.initialize(12)[:3], 200):
        proxy.set_delay(0.15, slow)
        time.sleep(5)
        if not is_control:
            wiped.wipe()
            wiped.start()
        time.sleep(10)
        drain = gateway.start_command("node", "drain", slow.name)
        wait_until(lambda: drain.poll() is not None, 90)
        log_message(gateway.require_command("status"))
        require(not drain.returncode, f"node drain: exit status {drain.returncode}, expected 0")
        return drain.returncode is None


run_scenario(has_bug_shown)
