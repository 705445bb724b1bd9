"""Trigger: a wiped node returns with a metadata volume of 64 MiB. One of six shards has 77 MB of metadata, and the others almost none.
Expected: the five small shards heal and stay healed.
Actual: the failed snapshots of the large shard keep the level critical with 54 MiB free, and all six shards fall behind.
Control: the large shard has 7 MB.
"""

import os
import shutil
import tempfile
import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import log_message, map_concurrently, require, run_scenario

SAMPLE_COUNT = 45


def has_bug_shown(is_control):
    tempfile.tempdir = mount_tmpfs(4000)
    cluster = Cluster(3)
    node = cluster.nodes[2]
    node.extra_arguments = ["--body-dir", cluster.directory + "/bodies"]
    gateway = cluster.initialize(6)[0]
    gateway.client.set_versioning("Enabled")
    map_concurrently(
        lambda _: gateway.client.require_success("PUT", "/photos/large", headers={"x-amz-meta-value": os.urandom(3500).hex()}),
        range(1000 if is_control else 11000),
    )
    node.wipe()
    mount_point = mount_tmpfs(64)
    node.data_directory = mount_point + "/kavrel"
    node.start()
    time.sleep(10)
    samples = []
    for sample_index in range(SAMPLE_COUNT):
        gateway.put_objects([f"key{sample_index}-{index}" for index in range(30)], 1000)
        time.sleep(2)
        require(node.is_running(), "node3 has exited")
        status = gateway.get_status("--all-shards")
        is_critical = any(row.get("metadata_volume", {}).get("level") == "critical" for row in status["nodes"])
        samples.append((sum(shard["health"] == "healed" for shard in status["shards"]), is_critical, shutil.disk_usage(mount_point).free >> 20))
    for position, name in enumerate(("healed shards", "critical", "free MiB")):
        log_message(name, *(int(sample[position]) for sample in samples))
    return sum(sample[0] < 5 for sample in samples) > SAMPLE_COUNT * 3 // 4


run_scenario(has_bug_shown)
