"""Trigger: all three storage nodes are restored while a gateway-only node is off.
Six nodes are added, objects are written to an old bucket, and the gateway starts.
Expected: the control group stops, and its recovery keeps the added nodes and the objects of the old bucket.
Actual: the recovery ignores the added nodes, and recreates the shards that only they have.
Control: the map does not change after the copies, so that of the gateway is not ahead.
"""

import collections
import os
import re
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import log_message, map_concurrently, require, run_scenario

KEYS = [f"key{index}" for index in range(100)]


def count_statuses(node):
    return collections.Counter(map_concurrently(lambda key: node.client.send_request("GET", f"/photos/{key}").status, KEYS, len(KEYS)))


def has_bug_shown(is_control):
    cluster = Cluster(3)
    restored = cluster.initialize(48)
    gateway, asked = cluster.start_gateway(), restored[0]
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(gateway.wait_healed(60), "the cluster did not heal after the copies")
    map_concurrently(lambda index: asked.create_key(f"key{index}"), range(0 if is_control else 200), 4)
    gateway.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    time.sleep(4)
    added = [cluster.add_node(f"zone{index}") for index in (1, 2, 3) * 2]
    for node in added:
        node.start()
    time.sleep(4)
    require(asked.wait_healed(90, "--moves"), "the cluster did not heal after the additions")
    asked.put_objects(KEYS, 1000)
    require(asked.wait_healed(60, "--moves"), "the cluster did not heal after the writes")
    log_message("map version:", asked.get_status()["map_version"], asked.run_command("node", "list").stdout)

    gateway.start()
    time.sleep(12)
    quarantined = [node.name for node in added if "quarantining" in node.read_log()]
    log_message("quarantined:", quarantined, count_statuses(asked), asked.run_command("status").stdout)
    for _ in range(2):
        result = asked.run_command("cluster", "recover", "--dry-run")
        log_message(result.stdout, result.stderr[-300:])
        if command := re.search("To proceed, run: kavrel (.*)", result.stdout):
            result = asked.run_command(*command[1].split(), "--yes")
            log_message("recover:", result.returncode, result.stderr.splitlines()[-1:])
            time.sleep(5)
    is_healed, statuses = asked.wait_healed(20), count_statuses(asked)
    quarantined = [node.name for node in added if "quarantining" in node.read_log()]
    log_message("healed:", is_healed, "photos:", statuses, "quarantined:", quarantined)
    return bool(quarantined) or statuses[200] != len(KEYS)


run_scenario(has_bug_shown)
