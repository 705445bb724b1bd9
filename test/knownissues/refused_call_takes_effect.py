"""Trigger: attempt 1 of a PUT is delayed, and attempt 2 gets NoSuchBucket. The bucket is then created.
Expected: attempt 1 has no effect when it arrives.
Actual: it creates the object.
Control: attempt 1 never arrives.
"""

from harness.cluster import Cluster
from harness.s3 import Client, make_attempt_headers, sign_request
from harness.scenario import require, run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(1)[0]
    _, delayed_headers = sign_request(node.s3_address, "PUT", "/videos/key", headers=make_attempt_headers("call", 1))
    require(node.client.send_request("PUT", "/videos/key", b"x", headers=make_attempt_headers("call", 2)).status == 404, "attempt 2 was not refused")
    node.client.require_success("PUT", "/videos")
    if not is_control:
        Client(node.s3_address, key=None).send_request("PUT", "/videos/key", b"x", headers=delayed_headers)
    return node.client.send_request("GET", "/videos/key").status == 200


run_scenario(has_bug_shown)
