"""Trigger: two of three storage nodes are restored while a gateway is off. The third is removed, a key is revoked, and the gateway starts.
Expected: the storage nodes keep refusing the key.
Actual: they install the map of the gateway and accept the key, before any recovery.
Control: the map does not change after the copies, so that of the gateway is not ahead.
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
    gateway, asked = cluster.start_gateway(), restored[0]
    key = asked.create_key("early")
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(removed.wait_healed(60), "the cluster did not heal after the copies")
    for index in range(0 if is_control else 80):
        asked.create_key(f"key{index}")
    gateway.stop()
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
    log_message("key revoke:", asked.run_command("key", "revoke", key[0], "--yes"))
    keys = [f"key{index}" for index in range(20)]
    asked.put_objects(keys, 100)

    def read_revoked_statuses(stage):
        statuses = [Client(node.s3_address, key).send_request("GET", "/photos/key0").status for node in [*restored, added]]
        object_count = sum(asked.client.send_request("GET", f"/photos/{name}").status == 200 for name in keys)
        log_message(stage, "revoked key:", statuses, "objects:", object_count, asked.run_command("status").stdout, asked.run_command("node", "list").stdout)
        return statuses

    read_revoked_statuses("before the gateway starts")
    gateway.start()
    time.sleep(12)
    statuses = read_revoked_statuses("after the gateway has started")
    return 200 in statuses


run_scenario(has_bug_shown)
