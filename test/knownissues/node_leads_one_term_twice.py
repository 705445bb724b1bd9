"""Trigger: node1's disk stalls while its leaderships return after a restart, so node1 wins with the votes of node2 and node3 before its own
term is written. node3 is killed before the first append arrives, and the other two after a few unacknowledged DELETEs.
node1 and node3 restart and acknowledge PUTs. Then node2 restarts. No disk loses anything.
Expected: every acknowledged PUT can be read.
Actual: node1 leads the same term twice. node2 keeps the entries of the first time, and answers 404 for the PUTs once node1 has stopped.
Control: node1's disk does not stall.
"""

import os
import signal
import subprocess
import threading
import time

from harness.cluster import Cluster
from harness.proxy import DelayProxy
from harness.s3 import Client
from harness.scenario import log_message, map_concurrently, require, run_scenario, wait_until

SHARD_COUNT, ELECTION_METRIC = 48, "kavrel_node_elections_won_total"


def mount_volume(mount_point):
    image_path = mount_point + ".image"
    os.makedirs(mount_point)
    for command in (["truncate", "-s", "1G", image_path], ["mkfs.ext4", "-q", image_path], ["mount", "-o", "loop,noatime", image_path, mount_point]):
        subprocess.run(command, check=True)


def list_absent_keys(node, keys):
    statuses = map_concurrently(lambda key: node.client.send_request("GET", f"/photos/{key}").status, keys)
    return [key for key, status in zip(keys, statuses, strict=True) if status == 404]


def has_bug_shown(is_control):
    cluster = Cluster(3)
    proxy = DelayProxy(cluster)
    first, second, third = cluster.nodes
    mount_point, first.data_directory = first.data_directory, first.data_directory + "/data"
    mount_volume(mount_point)
    cluster.initialize(SHARD_COUNT)
    old_keys, new_keys = [f"old-{index}" for index in range(100)], [f"new-{index}" for index in range(1000)]
    first.put_objects(old_keys, 100)
    first.require_command("wait-healed")
    time.sleep(6)

    # The other nodes return node1's leaderships 5 s after they have won them.
    first.stop()
    time.sleep(1)
    first.start()
    time.sleep(3.7)
    election_count = first.read_metric(ELECTION_METRIC)
    proxy.set_delay(0.02, first, third)
    if not is_control:
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        require(wait_until(lambda: first.read_metric(ELECTION_METRIC) > election_count, 8, 0.002), "node1 won no election")
        third.stop()
        log_message("elections won by node1:", first.read_metric(ELECTION_METRIC) - election_count)
        client = Client(first.s3_address)
        for key in old_keys:
            threading.Thread(target=client.send_request, args=("DELETE", f"/photos/{key}"), daemon=True).start()
        time.sleep(0.3)
        second.stop()
    finally:
        first.process.kill()
        if not is_control:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
    first.process.wait()
    proxy.set_delay(0)

    third.start()
    first.start()
    require(wait_until(lambda: first.client.send_request("GET", "/photos").status == 200, 60), "node1 and node3 do not serve")
    first.put_objects(new_keys, 100)
    require(not list_absent_keys(first, new_keys), "a PUT is absent before node2 returns")
    second.start()
    log_message("healed:", first.wait_healed(30))
    first.stop(signal.SIGTERM)
    # A restart of node3 passes its leaderships to node2.
    third.stop(signal.SIGTERM)
    third.start()
    require(wait_until(lambda: third.client.send_request("GET", "/photos").status == 200, 60), "node2 and node3 do not serve")
    absent_keys = list_absent_keys(third, new_keys)
    log_message(f"{len(absent_keys)} of {len(new_keys)} acknowledged PUTs get 404:", absent_keys[:5])
    log_message(third.run_command("status").stdout)
    return bool(absent_keys)


run_scenario(has_bug_shown)
