"""Trigger: objects of 1,000 bytes fill four body disks of 160 MiB to 140 MiB, and one node is drained.
Expected: the drain is refused for too little space.
Actual: it ignores the padding of bodies, fills the other disks and does not end.
Control: objects of 256 KiB.
"""

import shutil

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(4)
    mount_points = [mount_tmpfs(160) for _ in cluster.nodes]
    for node, mount_point in zip(cluster.nodes, mount_points, strict=True):
        node.extra_arguments += ["--body-dir", mount_point + "/kavrel", "--reserve", "4MiB"]
    gateway, key_count = cluster.initialize(16)[0], 0
    batch_size, object_size = (8, 256 << 10) if is_control else (200, 1000)
    while max(shutil.disk_usage(mount_point).used for mount_point in mount_points) < 140 << 20:
        gateway.put_objects([f"key{key_count + index}" for index in range(batch_size)], object_size)
        key_count += batch_size
    gateway.require_command("wait-healed", "--moves", "--timeout", "60s")
    drain = gateway.start_command("node", "drain", "node4")
    return not wait_until(lambda: drain.poll() is not None, 60)


run_scenario(has_bug_shown)
