"""Trigger: after a disk snapshot of node1, the replicas of node2 move to node4, so node2 shares no group with node1.
node1 restarts. While node3 is down, the snapshot is started at another address.
With --all-up, node3 stays up. With --pause, node4 pauses for 2 s while the copy starts.
Expected: the outdated copy is refused, and node1 and node4 continue to serve.
Actual: node2 admits the copy and refuses the running node1, which exits or restarts as rolled back. Requests get 503.
Control: the copy is not started.
"""

import copy
import os
import signal
import subprocess
import sys
import time

from harness.cluster import Cluster
from harness.scenario import log_message, require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(3)
    node1, node2, node3 = cluster.initialize(6)
    require(node1.wait_healed(30), "the new cluster did not heal")
    clone = copy.copy(node1)
    clone.peer_address, clone.s3_address, clone.admin_address = (f"127.0.0.21:{port}" for port in range(9000, 9003))
    clone.data_directory, clone.runtime_directory, clone.log_path = (path + ".copy" for path in (node1.data_directory, node1.runtime_directory, node1.log_path))
    node1.process.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", node1.data_directory, clone.data_directory], check=True)
    node1.process.send_signal(signal.SIGCONT)
    node4 = cluster.add_node(node2.zone)
    node4.start()
    require(node4.client.send_until_answered("HEAD", "/photos").status == 200, "node4 did not serve within 30 s")
    require(wait_until(lambda: node4.run_command("node", "drain", node2.name).returncode == 0, 30), "the drain of node2 failed")
    node1.stop(signal.SIGTERM)
    node1.start()
    require(wait_until(lambda: node1.wait_healed(30, "--moves"), 60), "the cluster did not heal after the restart of node1")
    if "--all-up" not in sys.argv:
        node3.stop()
    node4.put_objects([f"key{index}" for index in range(100)], 20_000)
    if "--pause" in sys.argv:
        node4.process.send_signal(signal.SIGSTOP)
    if not is_control:
        clone.start()
    time.sleep(2)
    node4.process.send_signal(signal.SIGCONT)
    time.sleep(8)
    for label, node in [("node1", node1), ("copy", clone)][:1 if is_control else 2]:
        log_message(f"{label}: exit status {node.process.poll()}, file duplicate {os.path.exists(node.data_directory + '/duplicate')},",
                    f"{node.read_log().count('restarting to replace')} restarts")
    status = node4.client.send_until_answered("GET", "/photos/key0", timeout=10).status
    log_message("GET status", status, node4.run_command("status").stdout)
    return status != 200 or not node1.is_running() or "restarting to replace" in node1.read_log()


run_scenario(has_bug_shown)
