"""Trigger: 20 writes reach two nodes. One of them goes down, and the other returns to an earlier image without a reboot.
A block-level image of the runtime volume stands for the memory of a virtual machine's snapshot.
Expected: a GET gives the object or 503.
Actual: 404.
Control: only the data directory is restored.
"""

import os
import shutil
import signal
import subprocess
import time

from harness.cluster import Cluster
from harness.scenario import require, run_scenario


def run_program(*arguments):
    subprocess.run(arguments, check=True)


def has_bug_shown(is_control):
    cluster = Cluster(3)
    absent, restored, lagging = cluster.nodes
    volume_path = restored.runtime_directory + ".ext4"
    os.mkdir(restored.runtime_directory)
    run_program("mkfs.ext4", "-q", "-I", "256", volume_path, "16M")
    run_program("mount", "-o", "loop", volume_path, restored.runtime_directory)
    cluster.initialize(1)
    absent.require_command("wait-healed")

    restored.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    run_program("sync", "--file-system", restored.runtime_directory)
    for path in restored.data_directory, volume_path:
        run_program("cp", "-a", "--sparse=always", path, path + ".image")
    restored.process.send_signal(signal.SIGCONT)
    absent.require_command("wait-healed")

    lagging.stop()
    paths = [f"/photos/key{index}" for index in range(20)]
    require(all(absent.client.send_until_answered("PUT", path, b"x").status == 200 for path in paths), "a PUT failed")
    absent.stop()
    restored.stop()
    shutil.rmtree(restored.data_directory)
    os.rename(restored.data_directory + ".image", restored.data_directory)
    if not is_control:
        run_program("umount", restored.runtime_directory)
        run_program("mount", "-o", "loop", volume_path + ".image", restored.runtime_directory)
    restored.start()
    lagging.start()
    return lagging.client.send_until_answered("GET", paths[0], timeout=20).status == 404


run_scenario(has_bug_shown)
