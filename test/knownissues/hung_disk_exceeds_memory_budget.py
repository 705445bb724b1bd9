"""Trigger: a node's body disk stops answering for 20 s while two clients download large objects through that node.
Expected: its resident memory stays near --memory.
Actual: each read that another replica answers first leaves a buffer of 4 MiB in a blocked system call, outside every budget.
Control: the disk answers.
"""

import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.disks import FaultyDisk
from harness.scenario import log_message, map_concurrently, run_scenario


def has_bug_shown(is_control):
    cluster, disk = Cluster(3), FaultyDisk(512)
    cluster.nodes[2].extra_arguments += ["--body-dir", disk.mount_point + "/kavrel"]
    gateway, _, node = cluster.initialize(4)
    keys = [f"video{index}" for index in range(4)]
    for key in keys:
        gateway.put_objects([key], 64 << 20)
    gateway.require_command("wait-healed")
    disk.is_hung.value = not is_control
    deadline = time.monotonic() + 20

    def download_objects(own_keys):
        while time.monotonic() < deadline:
            for key in own_keys:
                node.client.require_success("GET", f"/photos/{key}")

    map_concurrently(download_objects, [keys[:2], keys[2:]])
    peak_mib = node.read_memory_mib("VmHWM")
    log_message(f"peak of {peak_mib} MiB")
    return peak_mib > 1.5 * MEMORY_MIB


run_scenario(has_bug_shown)
