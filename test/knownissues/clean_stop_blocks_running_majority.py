"""Trigger: all three nodes get SIGTERM in turn, and the first two start again.
Expected: they serve.
Actual: every request gets 503 until the third returns or is skipped.
Control: SIGKILL instead of SIGTERM.
"""

import signal

from harness.cluster import Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    first, second, _ = nodes = Cluster(3).initialize(6)
    first.put_objects(["key"], 10)
    first.require_command("wait-healed")
    for node in nodes:
        node.stop(signal.SIGKILL if is_control else signal.SIGTERM)
    first.start()
    second.start()
    return first.client.send_until_answered("GET", "/photos/key", timeout=60).status == 503


run_scenario(has_bug_shown)
