"""Trigger: two of three storage nodes are restored. As the manual says, the operator removes one absent node, the third voter, and starts the other, a gateway.
Expected: the gateway's newer map stops the control group, and `cluster recover` continues from that map.
Actual: every `cluster recover` on a storage node fails with "could fetch only version N; repeat the command".
Control: the third voter is not removed before the gateway starts.
"""

import os
import re
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario, wait_until


def run_recovery(node):
    result = node.run_command("cluster", "recover", "--dry-run")
    if command := re.search("To proceed, run: kavrel (.*)", result.stdout):
        result = node.run_command(*command[1].split(), "--yes")
    log_message("recover on", node.name, result.returncode, result.stderr.splitlines()[-1:])
    return result.returncode == 0


def has_bug_shown(is_control):
    cluster = Cluster(3)
    *restored, lost = cluster.initialize(4)
    gateway, asked = cluster.start_gateway(), restored[0]
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(lost.wait_healed(60), "the cluster did not heal after the copies")
    for index in range(40):
        asked.create_key(f"key{index}")
    gateway.stop()
    lost.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    time.sleep(4)
    asked.require_command("node", "skip", lost.name, "--yes")
    time.sleep(3)
    if not is_control:
        asked.require_command("node", "remove", lost.name, "--yes")
    gateway.start()
    require(wait_until(lambda: "control group has stopped" in asked.run_command("status").stdout, 30), "the control group did not stop")
    for node in restored * 3:
        time.sleep(2)
        if run_recovery(node):
            return False
    log_message(asked.run_command("status").stdout)
    run_recovery(gateway)
    log_message("key create:", asked.run_command("key", "create", "last").returncode, asked.run_command("status").stdout)
    return True


run_scenario(has_bug_shown)
