"""Trigger: at cluster version 1, a PUT goes to a node of f128536, and another client overwrites the key. A node of
this build then gets a forked client's equal PUT, or a node of 1d27b62 gets the retry of the first.
Expected: the forked client's PUT takes effect, and the retry does not.
Actual: the reverse.
Control: every PUT goes to the node of this build.
"""

import os
import signal

from harness.cluster import Cluster
from harness.releases import build_release
from harness.s3 import make_attempt_headers
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    cluster = Cluster(3)
    first_binary, second_binary = build_release(cluster, "f128536"), build_release(cluster, "1d27b62")
    for node in cluster.nodes:
        node.binary = first_binary
    first_node, second_node, current_node = cluster.initialize(4)
    for node, binary in (second_node, second_binary), (current_node, os.environ["KAVREL_BINARY"]):
        node.stop(signal.SIGTERM)
        node.binary = binary
        node.start()
        node.client.send_until_answered("GET", "/photos")
        first_node.require_command("wait-healed")
    has_shown = False
    for last_node, attempt_number, expected in (current_node, 1, b"repeated"), (second_node, 2, b"newer"):
        path = f"/photos/key{attempt_number}"
        (current_node if is_control else first_node).client.require_success("PUT", path, b"repeated", headers=make_attempt_headers("call", 1))
        current_node.client.require_success("PUT", path, b"newer")
        headers = make_attempt_headers("call", attempt_number)
        (current_node if is_control else last_node).client.require_success("PUT", path, b"repeated", headers=headers)
        body = current_node.client.require_success("GET", path).body
        log_message(f"attempt {attempt_number}: the object is {body!r}, expected {expected!r}")
        has_shown |= body != expected
    return has_shown


run_scenario(has_bug_shown)
