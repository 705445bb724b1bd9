"""Trigger: the clock of one node shows a year after 2156 for 0.6 s, and another node pauses meanwhile.
Expected: the two running nodes take writes 10 s later.
Actual: in about half of the attempts, some shards get 503. Times that the node stored during the jump lie 140 years ahead.
Control: the clock is ahead by 100 years.
"""

import signal
import time

from harness.clocks import YEAR_SECONDS, Clocks
from harness.cluster import Cluster
from harness.scenario import log_message, map_concurrently, require, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    clocks = Clocks(cluster.nodes[0])
    skewed, paused, gateway = cluster.initialize(6)
    for _ in range(4):
        require(gateway.wait_healed(60), "the cluster did not heal within 60 s")
        # The node checks its clock at whole seconds.
        time.sleep(10.1 - time.time() % 1)
        clocks.set_offsets((100 if is_control else 140) * YEAR_SECONDS)
        time.sleep(0.6)
        paused.process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        clocks.set_offsets(0)
        time.sleep(10)
        if skewed.is_running():
            statuses = map_concurrently(lambda index: gateway.client.send_request("PUT", f"/photos/key{index}", b"x").status, range(24), 24)
            log_message(statuses)
            if 503 in statuses:
                return True
        else:
            skewed.start()
        paused.process.send_signal(signal.SIGCONT)
    return False


run_scenario(has_bug_shown)
