"""Trigger: the control leader's standard error is a full pipe. Another node is then wiped and started.
Expected: the wiped node is rebuilt.
Actual: all nodes answer, but every shard keeps two copies until the pipe is read.
Control: the pipe has space.
"""

import contextlib
import os
import signal
import time

from harness.cluster import Cluster
from harness.scenario import require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(3)
    leader = cluster.find_node(cluster.initialize(6)[0].get_status()["control"]["leader"])
    gateway, wiped = (node for node in cluster.nodes if node is not leader)
    leader.stop(signal.SIGTERM)
    leader.log_path += ".pipe"
    os.mkfifo(leader.log_path)
    pipe = os.open(leader.log_path, os.O_RDWR | os.O_NONBLOCK)
    leader.start()
    gateway.put_objects([f"key{index}" for index in range(60)], 20_000)
    gateway.require_command("wait-healed")
    require(wait_until(lambda: gateway.get_status()["control"].get("leader") == leader.name, 90), f"{leader.name} does not lead the control group again")
    time.sleep(8)
    with contextlib.suppress(BlockingIOError):
        while not is_control:
            os.write(pipe, b"\n")
    wiped.wipe()
    time.sleep(3)
    wiped.start()
    return not gateway.wait_healed(60)


run_scenario(has_bug_shown)
