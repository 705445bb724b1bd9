"""Trigger: the data directory of a running gateway-only node is copied, and the copy starts at another address.
Expected: one of the two processes exits.
Actual: both serve, and the cluster lists only one.
Control: the node stores data.
"""

import shutil
import signal

from harness.cluster import Cluster
from harness.scenario import require, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(3)
    storage_nodes = cluster.initialize(4)
    original = storage_nodes[2] if is_control else cluster.start_gateway()
    original.stop(signal.SIGTERM)
    copy = cluster.add_node(original.zone)
    shutil.copytree(original.data_directory, copy.data_directory)
    copy.name, copy.extra_arguments = original.name, original.extra_arguments
    original.start()
    require(original.client.send_until_answered("HEAD", "/photos").status == 200, "the original does not serve")
    copy.start()
    return not wait_until(lambda: not (original.is_running() and copy.is_running()), 30)


run_scenario(has_bug_shown)
