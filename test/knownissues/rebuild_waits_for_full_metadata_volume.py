"""Trigger: another program fills the metadata volume of node5, whose body disk has space. node1 then dies.
Expected: the other nodes rebuild every replica of node1.
Actual: the shards that were assigned to node5 keep two copies.
Control: the volume has space.
"""

import os
import subprocess
import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import map_concurrently, run_scenario


def has_bug_shown(is_control):
    cluster, mount_point = Cluster(5), mount_tmpfs(256)
    cluster.nodes[4].data_directory = mount_point + "/kavrel"
    # The ballast is at most four reserves, so a small reserve lets small snapshots exceed it.
    cluster.nodes[4].extra_arguments += ["--body-dir", cluster.directory + "/bodies", "--reserve", "2MiB"]
    dead, gateway, *_ = cluster.initialize(20)
    paths = [f"/photos/key{index}" for index in range(8000)]
    map_concurrently(lambda path: gateway.client.require_success("PUT", path, b"content", headers={"x-amz-meta-value": os.urandom(3500).hex()}), paths)
    gateway.require_command("config", "set", "replace-after", "5s")
    gateway.require_command("wait-healed", "--moves", "--timeout", "60s")
    if not is_control:
        subprocess.run(["dd", "if=/dev/zero", f"of={mount_point}/filler", "bs=4k"])
    time.sleep(5)
    dead.stop()
    time.sleep(15)
    return not gateway.wait_healed(90)


run_scenario(has_bug_shown)
