"""Trigger: attempt 1 of a PUT commits. The disks are full when attempt 2 arrives; a large --reserve stands for other data.
Expected: 200, the first result.
Actual: 507, although the call has overwritten the object.
Control: the disks have space.
"""

import shutil

from harness.cluster import Cluster
from harness.s3 import make_attempt_headers
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    gateway = cluster.initialize(1)[0]
    gateway.client.require_success("PUT", "/photos/key", b"new", headers=make_attempt_headers("call", 1))
    for node in cluster.nodes:
        node.stop()
        # Uploads leave twice the reserve free.
        node.extra_arguments = [] if is_control else ["--reserve", f"{shutil.disk_usage(cluster.directory).free * 3 // 4}B"]
        node.start()
    return gateway.client.send_until_answered("PUT", "/photos/key", b"new", headers=make_attempt_headers("call", 2)).status == 507


run_scenario(has_bug_shown)
