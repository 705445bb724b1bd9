"""Trigger: three nodes are drained to three added ones. node1 and node2 are restored to before that while the others are off, take writes after
`node skip node3`, and are stopped. Then the others start, and node1 and node2 start one after the other.
No node is wiped or lost, and no log reaches its retained length.
Expected: the shards stop, or the objects of the restored voters stay readable.
Actual: their replicas are destroyed, the objects get 404, and status says HEALED.
Control: node3 is restored too.
"""

import collections
import os
import re
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import log_message, map_concurrently, require, run_scenario


def has_bug_shown(is_control):
    restored_keys = [f"restored{index}" for index in range(40)]
    cluster = Cluster(3)
    initial = cluster.initialize(8)
    restored, asked = initial[:3 if is_control else 2], initial[0]
    asked.put_objects([f"old{index}" for index in range(20)], 10)
    for node in initial:
        node.process.send_signal(signal.SIGTERM)
    for node in initial:
        node.process.wait()
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
    for node in initial:
        node.start()
    require(asked.wait_healed(60), "the cluster did not heal after the copies")
    asked.put_objects([f"moved{index}" for index in range(200)], 10)
    added = [cluster.add_node(f"zone{index}") for index in (1, 2, 3)]
    for node in added:
        node.start()
    time.sleep(3)
    for node in initial:
        added[0].require_command("node", "drain", node.name)
    require(added[0].wait_healed(120, "--moves"), "the cluster did not heal after the drains")
    time.sleep(3)
    # The restarts raise the terms of the later history.
    for node in added * 2:
        node.stop()
        node.start()
        time.sleep(1)
        require(added[0].wait_healed(60), f"the cluster did not heal after the restart of {node.name}")
    later = [node for node in cluster.nodes if node not in restored]
    for node in later:
        node.stop()
    for node in restored:
        node.wipe()
        os.rename(node.data_directory + ".copy", node.data_directory)
    for node in restored:
        node.start()
    time.sleep(4)
    if not is_control:
        asked.require_command("node", "skip", "node3", "--yes")
        time.sleep(3)
    asked.put_objects(restored_keys, 10)
    for node in restored:
        node.process.send_signal(signal.SIGTERM)
    for node in restored:
        node.process.wait()
    for node in later:
        node.start()
    for node in restored:
        time.sleep(6)
        node.start()
    for _ in range(2):
        time.sleep(10)
        result = asked.run_command("cluster", "recover", "--dry-run", "--keep-history-of", ",".join(node.name for node in restored))
        log_message(result.stdout[-400:], result.stderr[-300:])
        if command := re.search("To proceed, run: kavrel (.*)", result.stdout):
            asked.require_command(*command[1].split(), "--yes")
    require(asked.wait_healed(60), "the cluster did not heal")
    statuses = collections.Counter(map_concurrently(lambda key: asked.client.send_request("GET", f"/photos/{key}").status, restored_keys))
    log_message("statuses:", statuses, "stops:", sum(node.read_log().count("different histories") for node in cluster.nodes))
    return statuses[404] > 0


run_scenario(has_bug_shown)
