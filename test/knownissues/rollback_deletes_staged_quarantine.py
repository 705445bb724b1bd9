"""Trigger: during an upgrade from 1d27b62, a node is killed in a linked salvage after the rename of its source, and starts once on 1d27b62.
The other two nodes are lost.
Expected: `cluster recover` continues the damaged shards from the node's quarantine files.
Actual: 1d27b62 has deleted those files with metadata.salvaging, and the shards start empty.
Control: the kill comes after the salvage.
"""

import collections
import glob
import os
import shutil
import signal
import tempfile
import time

from harness.cluster import Cluster
from harness.disks import invert_byte, list_files, mount_tmpfs
from harness.releases import build_release
from harness.scenario import log_message, map_concurrently, require, run_scenario, wait_until


def has_bug_shown(is_control):
    tempfile.tempdir = mount_tmpfs(4000)
    cluster, mount_point = Cluster(3), mount_tmpfs(300)
    first, second, node = cluster.nodes
    previous_binary = first.binary = second.binary = build_release(cluster, "1d27b62")
    directory = node.data_directory = mount_point + "/kavrel"
    node.extra_arguments = ["--reserve", "4MiB"]
    cluster.initialize(6)
    paths = [f"/photos/key{index}" for index in range(1500)]
    map_concurrently(lambda path: first.client.require_success("PUT", path, b"body", headers={"x-amz-meta-value": os.urandom(3000).hex()}), paths)
    require(first.wait_healed(30), "the cluster did not heal")

    def start_node(binary):
        node.binary, start_count = binary, node.read_log().count("node started")
        node.start()
        require(wait_until(lambda: node.read_log().count("node started") > start_count, 30), "node3 did not start")

    node.stop(signal.SIGTERM)
    start_node(os.environ["KAVREL_BINARY"])
    first.wait_healed(30)
    node.stop(signal.SIGTERM)
    table_path = max(list_files(directory + "/metadata", ".sst"), key=os.path.getsize)
    for percent in (30, 60, 80):
        invert_byte(table_path, os.path.getsize(table_path) * percent // 100)
    with open(mount_point + "/other-data", "wb") as other_file:
        os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(mount_point).free - (14 << 20))
    node.start()
    verification, deadline = None, time.monotonic() + 60
    while not os.path.exists(directory + "/metadata.salvaging"):
        require(time.monotonic() < deadline, "no salvage started")
        if verification is None or verification.poll() is not None:
            verification = first.start_command("verify")
    node.process.send_signal(signal.SIGSTOP)
    first.stop()
    second.stop()
    # Short time slices let the kill hit a window of milliseconds.
    while not glob.glob(directory + "/metadata.suspect-*/") or os.path.exists(directory + "/metadata.salvaging") == is_control:
        require(time.monotonic() < deadline, "the window was missed")
        node.process.send_signal(signal.SIGCONT)
        time.sleep(0.00005)
        node.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    if not is_control:
        require(glob.glob(directory + "/metadata.salvaging/quarantine/*.sst"), "the files were already moved")
    node.stop()
    os.remove(mount_point + "/other-data")
    start_node(previous_binary)
    node.stop(signal.SIGTERM)
    log_message("quarantine files:", len(glob.glob(directory + "/**/group-*.sst", recursive=True)))
    start_node(os.environ["KAVREL_BINARY"])
    time.sleep(3)
    node.require_command("cluster", "recover", "--yes", "--recreate", "node1", "node2")
    statuses = collections.Counter(map_concurrently(lambda path: node.client.send_until_answered("GET", path, timeout=5).status, paths))
    log_message("GET statuses:", dict(statuses))
    return statuses[404] > len(paths) // 10


run_scenario(has_bug_shown)
