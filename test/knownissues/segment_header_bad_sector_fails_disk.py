"""Trigger: the sector of one record header in an open segment gives EIO, and the node restarts.
Expected: the sector costs the bodies in it, and the cluster heals.
Actual: the disk enters and leaves service every 2 s without end. None of its bodies counts, and it takes no write.
Control: the bad sector is the next one, which holds a body.
"""

import signal

from harness.cluster import Cluster
from harness.disks import BLOCK_SIZE, FaultyDisk, list_files
from harness.scenario import run_scenario

HEADER_KIND = 1


def list_header_offsets(path):
    """Returns the offsets of the record headers of an open segment, or none for a sealed one."""
    with open(path, "rb") as segment:
        content = segment.read()
    offsets = [offset for offset in range(0, len(content), BLOCK_SIZE) if content[offset:offset + 4] == b"KVSG"]
    return offsets if offsets and content[offsets[-1] + 9] == HEADER_KIND else []


def has_bug_shown(is_control):
    cluster, disk = Cluster(3), FaultyDisk(512)
    directory = disk.mount_point + "/kavrel"
    cluster.nodes[2].extra_arguments += ["--body-dir", directory]
    gateway, _, node = cluster.initialize(4)
    gateway.put_objects([f"key{index}" for index in range(150)], 100_000)
    for index in range(6):
        gateway.put_objects([f"small{index}"], 5000)
    gateway.require_command("wait-healed")
    node.stop(signal.SIGTERM)
    path = max(list_files(directory, ".segment"), key=lambda path: len(list_header_offsets(path)))
    disk.add_bad_block(path, list_header_offsets(path)[0] + (BLOCK_SIZE if is_control else 0))
    node.start()
    gateway.put_objects([f"new{index}" for index in range(20)], 100_000)
    return not gateway.wait_healed(60)


run_scenario(has_bug_shown)
