"""Trigger: node3 is down. The machine of node2 is paused three times for 20 s, during which both its clocks stand still.
Expected: new versions are dated correctly, since node1 has correct clocks and has read node3's.
Actual: node2's reading of node3 lags as its own clock does, so the shards that it leads afterwards backdate versions by 60 s.
Control: node2's monotonic clock continues during the pauses, so that only its wall clock is slow.
"""

import email.utils
import re
import signal
import time

from harness.clocks import Clocks
from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario

PAUSE_COUNT, PAUSE_SECONDS = 3, 20


def has_bug_shown(is_control):
    cluster = Cluster(3)
    clocks = Clocks(cluster.nodes[1])
    cluster.nodes[1].extra_arguments = ["--stop-delay", "60s"]
    correct, paused, absent = cluster.initialize(6)
    keys = [f"key{index}" for index in range(32)]
    correct.put_objects(keys, 100)
    time.sleep(7)
    absent.stop()
    time.sleep(2)
    for pause_number in range(1, PAUSE_COUNT + 1):
        paused.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS + 0.1)
        offset = -pause_number * PAUSE_SECONDS
        clocks.set_offsets(offset, 0 if is_control else offset)
        paused.process.send_signal(signal.SIGCONT)
        time.sleep(8)
    time.sleep(8)
    # During its stop delay, node2 remains a voter and declines further leaderships.
    paused.process.send_signal(signal.SIGTERM)
    time.sleep(5)
    leaders = dict(re.findall(r"^(\d+) .*?(node\d)\*", correct.require_command("status", "--all-shards"), re.MULTILINE))
    log_message("shard leaders", leaders)
    ages = []
    for key in keys:
        correct.client.require_success("PUT", f"/photos/new-{key}", b"new")
        date = correct.client.require_success("HEAD", f"/photos/new-{key}").headers["Last-Modified"]
        ages.append(round(time.time() - email.utils.parsedate_to_datetime(date).timestamp()))
    log_message("ages of the new versions in seconds", ages)
    require(paused.name in leaders.values(), f"{paused.name} leads no shard")
    return max(ages) > 30


run_scenario(has_bug_shown)
