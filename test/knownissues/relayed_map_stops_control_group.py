"""Trigger: two of three storage nodes are restored, and the third is skipped. A gateway of the restored history is off while the third is removed.
Both later start together.
Expected: the removed node exits with status 3, and the cluster is unaffected.
Actual: the gateway takes the removed node's map and stops the control group with it. The recovery loses a new bucket.
Control: the gateway stops after the removal, so its map has the removal.
"""

import os
import re
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    *restored, removed = cluster.initialize(4)
    gateway, asked = cluster.start_gateway(), restored[0]
    gateway.stop()
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(removed.wait_healed(60), "the cluster did not heal after the copies")
    for index in range(60):
        asked.create_key(f"key{index}")
    removed.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    gateway.start()
    time.sleep(4)
    asked.require_command("node", "skip", removed.name, "--yes")
    added = cluster.add_node("zone3")
    added.start()
    time.sleep(5)
    if not is_control:
        gateway.stop()
    asked.require_command("node", "remove", removed.name, "--yes")
    require(asked.wait_healed(60, "--moves"), "the cluster did not heal after the removal")
    asked.require_command("bucket", "create", "fresh")
    asked.client.require_success("PUT", "/fresh/key", b"x")
    # After a power loss, the gateway and the removed machine start first.
    restarted = [*restored, added]
    for node in [gateway, *restarted]:
        node.stop()
    removed.start()
    gateway.start()
    time.sleep(4)
    for node in restarted:
        node.start()
    time.sleep(12)
    status = asked.run_command("status").stdout
    log_message("exit status of the removed node:", removed.process.poll(), status)
    if "control group has stopped" not in status:
        return False
    for node in (asked, gateway):
        result = node.run_command("cluster", "recover", "--dry-run")
        if command := re.search("To proceed, run: kavrel (.*)", result.stdout):
            result = node.run_command(*command[1].split(), "--yes")
        log_message("recover on", node.name, result.returncode, result.stderr.splitlines()[-1:])
    log_message("GET /fresh/key:", asked.client.send_request("GET", "/fresh/key").status)
    return True


run_scenario(has_bug_shown)
