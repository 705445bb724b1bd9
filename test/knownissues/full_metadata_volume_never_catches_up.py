"""Trigger: the metadata of one follower fills its volume of 64 MiB. Clients then delete 70% of the objects.
Expected: the follower applies the deletions, and the cluster heals.
Actual: it refuses the entries that precede the deletions, and has no space for a snapshot beside its old state.
Control: a volume of 512 MiB.
"""

import os

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import map_concurrently, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    cluster.nodes[2].data_directory = mount_tmpfs(512 if is_control else 64) + "/kavrel"
    cluster.nodes[2].extra_arguments += ["--body-dir", cluster.directory + "/bodies"]
    gateway = cluster.initialize(2)[0]
    paths = [f"/photos/key{index}" for index in range(7000)]
    map_concurrently(lambda path: gateway.client.send_request("PUT", path, headers={"x-amz-meta-value": os.urandom(3500).hex()}), paths)
    map_concurrently(lambda path: gateway.client.send_request("DELETE", path), paths[:4900])
    return not gateway.wait_healed(120)


run_scenario(has_bug_shown)
