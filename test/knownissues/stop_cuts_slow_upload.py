"""Trigger: a node gets SIGTERM while it receives a steady upload that needs 25 s more.
Expected: 200.
Actual: the connection is closed after 20 s.
Control: the upload needs 5 s more.
"""

import signal
import time

from harness.cluster import Cluster
from harness.scenario import run_scenario

BYTES_PER_SECOND = 64 << 10


def has_bug_shown(is_control):
    node, duration_seconds = Cluster(3).initialize(1)[0], 5 if is_control else 25

    def generate_blocks():
        for index in range(duration_seconds + 1):
            if index == 1:
                node.process.send_signal(signal.SIGTERM)
            yield bytes(BYTES_PER_SECOND)
            time.sleep(1)

    headers = {"content-length": str((duration_seconds + 1) * BYTES_PER_SECOND)}
    return node.client.send_request("PUT", "/photos/key", generate_blocks(), headers=headers).status != 200


run_scenario(has_bug_shown)
