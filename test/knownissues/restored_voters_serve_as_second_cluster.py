"""Trigger: three nodes are drained to three added ones. The added ones are off while the first three are restored to before that, and take writes.
Then all six run. It shows only if the restored nodes keep their map version, which they do in about half of the runs.
Expected: the control group or the shards stop, and no two nodes answer with different objects.
Actual: two clusters with one ID serve side by side. Each reports HEALED and acknowledges writes that the other answers with 404.
Control: the restored nodes create a bucket, which changes their map.
"""

import os
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import log_message, require, run_scenario


def get_map_line(node):
    return node.require_command("status").splitlines()[1]


def has_bug_shown(is_control):
    cluster = Cluster(3)
    restored = cluster.initialize(8)
    restored[0].put_objects([f"old{index}" for index in range(20)], 10)
    time.sleep(3)
    copied_line = get_map_line(restored[0])
    for node in restored:
        node.process.send_signal(signal.SIGTERM)
    for node in restored:
        node.process.wait()
        subprocess.run(["cp", "-a", node.data_directory, node.data_directory + ".copy"], check=True)
    for node in restored:
        node.start()
    require(restored[0].wait_healed(60), "the cluster did not heal after the copies")
    added = [cluster.add_node(f"zone{index}") for index in (1, 2, 3)]
    for node in added:
        node.start()
    time.sleep(3)
    for node in restored:
        added[0].require_command("node", "drain", node.name)
    require(added[0].wait_healed(120, "--moves"), "the cluster did not heal after the drains")
    added[0].put_objects([f"moved{index}" for index in range(80)], 10)
    time.sleep(3)
    for node in added:
        node.stop()
    for node in restored:
        node.wipe()
    for node in restored:
        os.rename(node.data_directory + ".copy", node.data_directory)
    for node in restored:
        node.start()
    require(restored[0].client.send_until_answered("PUT", "/photos/restored", b"data").status == 200, "the restored nodes did not serve")
    restored[0].put_objects([f"restored{index}" for index in range(40)], 10)
    if is_control:
        restored[0].require_command("bucket", "create", "fresh")
    log_message("before the copies:", copied_line, "after the restore:", get_map_line(restored[0]))
    for node in added:
        node.start()
    time.sleep(20)
    has_shown = False
    for writer, reader in ((restored[0], added[0]), (added[0], restored[0])):
        path = f"/photos/from-{writer.name}"
        statuses = Client(writer.s3_address).send_request("PUT", path, b"data").status, Client(reader.s3_address).send_request("GET", path).status
        log_message(f"PUT at {writer.name} and GET at {reader.name}:", statuses)
        log_message(writer.run_command("status").stdout[:400])
        has_shown |= statuses == (200, 404)
    return has_shown


run_scenario(has_bug_shown)
