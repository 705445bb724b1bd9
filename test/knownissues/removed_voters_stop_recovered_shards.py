"""Trigger: two voters are frozen, and a recovery removes them. Two replacements heal the cluster. While those are down, the frozen processes resume.
Expected: the survivor ignores nodes that its map has removed, and the shards serve once the replacements return.
Actual: the survivor stops recovered shards as diverged, and they answer 503 although all their voters run.
Control: the frozen processes do not resume. With --restart, they are killed instead of frozen, and start again.
"""

import signal
import sys
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario


def has_bug_shown(is_control):
    is_restart = "--restart" in sys.argv
    cluster = Cluster(3)
    survivor, *lost = cluster.initialize(16)
    survivor.put_objects([f"key{index}" for index in range(64)], 100)
    require(survivor.wait_healed(60), "the cluster did not heal after its start")
    survivor.stop()
    time.sleep(3)
    lost[0].put_objects([f"late{index}" for index in range(64)], 100)
    for node in lost:
        node.process.send_signal(signal.SIGKILL if is_restart else signal.SIGSTOP)
    survivor.start()
    time.sleep(4)
    survivor.require_command("cluster", "recover", *(node.name for node in lost), "--yes")
    replacements = [cluster.add_node(node.zone) for node in lost]
    for node in replacements:
        node.start()
    time.sleep(4)
    require(survivor.wait_healed(90, "--moves"), "the cluster did not heal after the recovery")
    for node in replacements:
        node.stop()
    time.sleep(3)
    for node in [] if is_control else lost:
        if is_restart:
            node.start()
        else:
            node.process.send_signal(signal.SIGCONT)
    time.sleep(10)
    for node in replacements:
        node.start()
    survivor.wait_healed(20)
    status = survivor.run_command("status").stdout
    log_message("exit statuses of the removed nodes:", [node.process.poll() for node in lost], status[:900])
    return "has stopped" in status


run_scenario(has_bug_shown)
