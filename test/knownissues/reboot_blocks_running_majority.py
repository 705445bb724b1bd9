"""Trigger: node3 is killed. node2 is killed and starts without its runtime directory, as after a reboot.
Expected: node1 and node2 serve.
Actual: every request gets 503 until node3 returns or is skipped.
Control: node2 keeps its runtime directory.
"""

import shutil

from harness.cluster import Cluster
from harness.scenario import require, run_scenario, wait_until


def has_bug_shown(is_control):
    first, second, third = Cluster(3).initialize(6)
    first.put_objects(["key"], 10)
    first.require_command("wait-healed")
    third.stop()
    second.stop()
    if not is_control:
        shutil.rmtree(second.runtime_directory)
    second.start()
    is_serving = wait_until(lambda: first.client.send_request("GET", "/photos/key").status == 200, 60, 1)
    require(second.is_running(), "node2 exited: " + second.read_log())
    return not is_serving


run_scenario(has_bug_shown)
