"""Trigger: a proxy that adds no request ID sends one attempt of a PUT to a second node.
Expected: a write that was acknowledged between the two copies stays.
Actual: the replay overwrites it.
Control: the SDK retries, with the next attempt number.
"""

from harness.cluster import Cluster
from harness.s3 import make_attempt_headers
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    first, second, _ = Cluster(3).initialize(1)
    first.client.require_success("PUT", "/photos/key", b"old", headers=make_attempt_headers("call", 1))
    second.client.require_success("PUT", "/photos/key", b"new")
    second.client.require_success("PUT", "/photos/key", b"old", headers=make_attempt_headers("call", 2 if is_control else 1))
    return second.client.require_success("GET", "/photos/key").body != b"new"


run_scenario(has_bug_shown)
