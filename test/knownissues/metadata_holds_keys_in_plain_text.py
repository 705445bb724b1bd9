"""Trigger: someone reads a node's metadata files.
Expected: they hold no secret of an access key.
Actual: they do.
Control: the search is for another secret.
"""

import subprocess

from harness.cluster import Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(1).initialize(1)[0]
    _, secret = node.create_key()
    node.stop()
    return subprocess.run(["grep", "-rqF", "--", secret[::-1] if is_control else secret, node.data_directory]).returncode == 0


run_scenario(has_bug_shown)
