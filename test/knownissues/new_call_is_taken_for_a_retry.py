"""Trigger: two PUT calls with equal content share an invocation ID, and the first attempt of the second is lost.
Expected: the second call, which follows a DELETE, creates the object.
Actual: it gets 200, and a GET gives 404.
Control: the calls have different invocation IDs.
"""

from harness.cluster import Cluster
from harness.s3 import make_attempt_headers
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    client = Cluster(3).initialize(1)[0].client
    client.require_success("PUT", "/photos/key", b"x", headers=make_attempt_headers("call", 1))
    client.require_success("DELETE", "/photos/key")
    status = client.send_request("PUT", "/photos/key", b"x", headers=make_attempt_headers("other" if is_control else "call", 2)).status
    return status == 200 and client.send_request("GET", "/photos/key").status == 404


run_scenario(has_bug_shown)
