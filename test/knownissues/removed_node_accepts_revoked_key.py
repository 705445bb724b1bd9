"""Trigger: two of three storage nodes are restored. The third is skipped and removed, a key is revoked, and the removed node starts.
Expected: it exits with status 3.
Actual: it keeps running with its own map, is ready, and lets the revoked key read and overwrite objects.
Control: the map does not change after the copies, so that of the removed node is not ahead.
"""

import os
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import log_message, require, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    *restored, removed = cluster.initialize(4)
    asked = restored[0]
    key = asked.create_key("early")
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(removed.wait_healed(60), "the cluster did not heal after the copies")
    for index in range(0 if is_control else 60):
        asked.create_key(f"key{index}")
    removed.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    time.sleep(4)
    asked.require_command("node", "skip", removed.name, "--yes")
    added = cluster.add_node("zone3")
    added.start()
    time.sleep(5)
    asked.require_command("node", "remove", removed.name, "--yes")
    require(asked.wait_healed(60, "--moves"), "the cluster did not heal after the removal")
    asked.require_command("key", "revoke", key[0], "--yes")
    asked.client.require_success("PUT", "/photos/secret", b"secret")
    removed.start()
    time.sleep(20)
    client = Client(removed.s3_address, key)
    log_message("readyz:", Client(removed.admin_address, None).send_request("GET", "/readyz")[:2])
    log_message("GET with the revoked key:", client.send_request("GET", "/photos/secret")[:2])
    log_message("PUT with the revoked key:", client.send_request("PUT", "/photos/secret", b"replaced")[:2])
    log_message("content:", asked.client.send_request("GET", "/photos/secret")[:2])
    log_message("exit status of the removed node:", removed.process.poll())
    return removed.is_running()


run_scenario(has_bug_shown)
