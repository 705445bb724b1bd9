"""Trigger: the body disk of one of three nodes is full and lacks bodies. Three large nodes are added.
Expected: the cluster heals.
Actual: moves for balance start on the shards that the full node must shed. They cannot settle while it lacks bodies,
and an unsettled shard gets no second move.
Control: the nodes are added one at a time.
"""

import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.scenario import log_message, run_scenario


def add_body_disk(node, size_mib):
    node.extra_arguments += ["--body-dir", mount_tmpfs(size_mib) + "/kavrel"]


def has_bug_shown(is_control):
    cluster = Cluster(3)
    for node, size_mib in zip(cluster.nodes, [192, 192, 40], strict=True):
        add_body_disk(node, size_mib)
    # Small chunks keep a repair batch much smaller than a shard, as it is at full size.
    gateway = cluster.initialize(24, "--chunk-size", "8KiB")[0]
    gateway.require_command("config", "set", "repair-rate", "8MiB")
    gateway.put_objects([f"key{index}" for index in range(1000)], 128 << 10)
    for zone in "zone4", "zone5", "zone6":
        node = cluster.add_node(zone)
        add_body_disk(node, 192)
        node.start()
        if is_control:
            time.sleep(5)
            gateway.wait_healed(120, "--moves")
    time.sleep(5)
    is_healed = gateway.wait_healed(120)
    log_message(gateway.require_command("disk", "list"), gateway.require_command("status"))
    return not is_healed


run_scenario(has_bug_shown)
