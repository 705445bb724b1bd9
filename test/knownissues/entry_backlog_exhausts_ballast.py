"""Trigger: another program fills a follower's metadata volume once; its ballast is complete. The other follower hangs just before
a burst of PUTs with 7 KB of user metadata.
Expected: the follower keeps the part of its ballast that is for deletes and restarts, and reads continue.
Actual: it accepts every entry in flight and exits with "no ballast". Its next start exits too, and reads get 503.
Control: the same burst without the hang.
"""

import collections
import os
import signal
import subprocess
import tempfile
import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.s3 import format_request_head, open_connection
from harness.scenario import log_message, require, run_scenario, wait_until

VOLUME_MIB, PUT_COUNT = 64, 1000


def has_bug_shown(is_control):
    tempfile.tempdir = mount_tmpfs(4000)
    cluster, mount_point = Cluster(3, server_arguments=("--memory", "1GiB")), mount_tmpfs(VOLUME_MIB)
    node = cluster.nodes[2]
    node.data_directory, node.extra_arguments = mount_point + "/kavrel", ["--body-dir", cluster.directory + "/bodies"]
    first, second, _ = cluster.initialize(6)
    first.put_objects([f"key{index}" for index in range(500)], 1000)
    require(first.wait_healed(30), "the cluster did not heal")
    subprocess.run(f"cat /dev/zero >> {mount_point}/other", shell=True, stderr=subprocess.DEVNULL)
    time.sleep(5)

    def log_state(step):
        log_message(step, f"running {node.is_running()}, ballast {len(os.listdir(node.data_directory + '/ballast'))} MiB")

    leaders = [shard["leader"] for shard in first.get_status("--all-shards")["shards"]]
    gateway, hung_node = sorted((first, second), key=lambda candidate: -leaders.count(candidate.name))
    log_state(f"levels {[row['metadata_volume']['level'] for row in first.get_status()['nodes']]}, leaders {leaders}:")
    connections = [open_connection(gateway.s3_address) for _ in range(PUT_COUNT)]
    requests = [
        format_request_head(gateway.s3_address, "PUT", f"/photos/new{index}", headers={"content-length": "0", "x-amz-meta-value": os.urandom(3500).hex()})
        for index in range(PUT_COUNT)
    ]
    if not is_control:
        hung_node.process.send_signal(signal.SIGSTOP)
    for connection, request in zip(connections, requests, strict=True):
        connection.sendall(request)
    log_state(f"PUT statuses {dict(collections.Counter(connection.recv(12)[9:].decode() for connection in connections))}:")
    has_exited = wait_until(lambda: not node.is_running(), 40)
    log_state(f"GET {gateway.client.send_request('GET', '/photos/key499').status}:")
    if has_exited:
        log_message(node.read_log().splitlines()[-1])
        node.start()
        wait_until(lambda: not node.is_running(), 10)
        log_state("after a restart:")
    return has_exited


run_scenario(has_bug_shown)
