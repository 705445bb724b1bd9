"""Trigger: six nodes are added to three, and objects are written. The six are off while the three are restored to before the addition and take more objects.
Expected: once all nodes run, the printed recoveries keep the objects of both histories.
Actual: each moved shard has two histories, and keeps one. The dry run names those shards. Sometimes one does not heal.
Control: no object is written after the copies.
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
    old_keys = [f"old{index}" for index in range(50)]
    lost_keys, restored_keys = ([f"{prefix}{index}" for index in range(0 if is_control else 50)] for prefix in ("lost", "restored"))
    cluster = Cluster(3)
    restored = cluster.initialize(16)
    asked = restored[0]

    def put_objects(keys):
        for key in keys:
            asked.client.require_success("PUT", f"/photos/{key}", b"data")

    put_objects(old_keys)
    for node in restored:
        node.stop(signal.SIGTERM)
    for node in restored:
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
        node.start()
    require(asked.wait_healed(60), "the cluster did not heal after the copies")
    added = [cluster.add_node(f"zone{index}") for index in (1, 2, 3) * 2]
    for node in added:
        node.start()
    time.sleep(4)
    require(asked.wait_healed(120, "--moves"), "the cluster did not heal after the additions")
    put_objects(lost_keys)
    for node in added:
        node.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
        node.start()
    time.sleep(6)
    asked.require_command("bucket", "create", "fresh")
    put_objects(restored_keys)
    for node in added:
        node.start()
    time.sleep(15)
    for _ in range(3):
        result = asked.run_command("cluster", "recover", "--dry-run")
        if "--keep-history-of" in result.stderr:
            result = asked.run_command("cluster", "recover", "--dry-run", "--keep-history-of", ",".join(node.name for node in added))
        log_message(result.stdout, result.stderr[-300:])
        if command := re.search("To proceed, run: kavrel (.*)", result.stdout):
            asked.require_command(*command[1].split(), "--yes")
            time.sleep(5)
    is_healed = asked.wait_healed(40)
    keys = old_keys + lost_keys + restored_keys
    statuses = collections.Counter(map_concurrently(lambda key: asked.client.send_request("GET", f"/photos/{key}").status, keys, 16))
    log_message("healed:", is_healed, "statuses:", statuses)
    return not is_healed or statuses[200] != len(keys)


run_scenario(has_bug_shown)
