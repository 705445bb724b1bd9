"""Trigger: one byte of a metadata table rots on a node whose volume has less free space than the damaged replica takes.
Expected: the node continues, and the cluster heals.
Actual: the quarantine file does not fit, and the process exits at this and every later start.
Control: the volume has space.
"""

import os
import shutil
import signal

from harness.cluster import Cluster
from harness.disks import invert_byte, list_files, mount_tmpfs
from harness.scenario import log_message, map_concurrently, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster, mount_point = Cluster(3), mount_tmpfs(400)
    cluster.nodes[2].data_directory = mount_point + "/kavrel"
    cluster.nodes[2].extra_arguments += ["--body-dir", cluster.directory + "/bodies", "--reserve", "4MiB"]
    gateway, _, node = cluster.initialize(2)
    paths = [f"/photos/key{index}" for index in range(5000)]
    map_concurrently(lambda path: gateway.client.send_request("PUT", path, headers={"x-amz-meta-value": os.urandom(3500).hex()}), paths)
    gateway.require_command("verify")
    node.stop(signal.SIGTERM)
    table_path = max(list_files(node.data_directory + "/metadata", ".sst"), key=os.path.getsize)
    invert_byte(table_path, os.path.getsize(table_path) // 2)
    if not is_control:
        with open(mount_point + "/other-data", "wb") as other_file:
            os.posix_fallocate(other_file.fileno(), 0, shutil.disk_usage(mount_point).free - (8 << 20))
    node.start()
    gateway.wait_healed(30)
    gateway.run_command("verify")
    for _ in range(3):
        if not wait_until(lambda: not node.is_running(), 20):
            return not gateway.wait_healed(60)
        log_message(f"exit status {node.process.returncode}:", node.read_log().splitlines()[-1])
        node.start()
    return True


run_scenario(has_bug_shown)
