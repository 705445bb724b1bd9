"""Trigger: every node runs this build at cluster version 1. Two calls PUT the same data with the same invocation ID and
attempt number, and another PUT comes between them.
Expected: a GET returns the data of the last PUT.
Actual: it returns the data of the one before.
Control: the cluster starts on this build.
"""

import os
import signal
import subprocess

from harness.cluster import Cluster
from harness.s3 import make_attempt_headers
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    if not is_control:
        source_directory = cluster.directory + "/release"
        command = 'mkdir "$0" && git archive f128536 | tar -x -C "$0" && go build -C "$0" -trimpath -o kavrel ./cmd/kavrel'
        subprocess.run(["sh", "-c", command, source_directory], check=True)
        for node in cluster.nodes:
            node.binary = source_directory + "/kavrel"
    gateway = cluster.initialize(4)[0]
    gateway.require_command("config", "set", "hold-upgrade", "true")
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.binary = os.environ["KAVREL_BINARY"]
        node.start()
        node.client.send_until_answered("GET", "/photos")
        node.require_command("wait-healed")
    for body, invocation_id in (b"forked", "shared"), (b"other", "other"), (b"forked", "shared"):
        gateway.client.require_success("PUT", "/photos/key", body, headers=make_attempt_headers(invocation_id, 1))
    return gateway.client.require_success("GET", "/photos/key").body != b"forked"


run_scenario(has_bug_shown)
