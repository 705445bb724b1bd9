"""Trigger: two of three storage nodes are restored while the third is paused. It is skipped and removed, a key is revoked, and it resumes.
Expected: it exits with status 3.
Actual: it keeps running with its own map, and lets the revoked key read and overwrite objects.
Control: the removed node is restarted instead of resumed.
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
    for index in range(60):
        asked.create_key(f"key{index}")
    removed.process.send_signal(signal.SIGSTOP)
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    time.sleep(6)
    asked.require_command("node", "skip", removed.name, "--yes")
    cluster.add_node("zone3").start()
    time.sleep(8)
    asked.require_command("node", "remove", removed.name, "--yes")
    require(asked.wait_healed(60, "--moves"), "the cluster did not heal after the removal")
    asked.require_command("key", "revoke", key[0], "--yes")
    asked.client.require_success("PUT", "/photos/secret", b"secret")
    if is_control:
        removed.stop()
        removed.start()
    else:
        removed.process.send_signal(signal.SIGCONT)
    time.sleep(20)
    client = Client(removed.s3_address, key)
    log_message("readyz:", Client(removed.admin_address, None).send_request("GET", "/readyz")[:2])
    log_message("HEAD bucket with the revoked key:", client.send_request("HEAD", "/photos")[:2])
    log_message("GET with the revoked key:", client.send_request("GET", "/photos/secret")[:2])
    log_message("PUT with the revoked key:", client.send_request("PUT", "/photos/secret", b"replaced")[:2])
    log_message("content:", asked.client.send_request("GET", "/photos/secret")[:2])
    log_message("exit status of the removed node:", removed.process.poll(), removed.read_log()[-600:])
    return removed.is_running()


run_scenario(has_bug_shown)
