"""Trigger: attempt 1 of a PUT is delayed, attempt 2 succeeds, and the bucket is deleted and created again with another prefix depth.
Expected: attempt 1 has no effect when it arrives.
Actual: it overwrites a newer object.
Control: the bucket stays.
"""

import time

from harness.cluster import Cluster
from harness.s3 import Client, make_attempt_headers, sign_request
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    # The new bucket must route a key to another shard than the one with the call's record.
    node = Cluster(3).initialize(16)[0]
    client, delayed_requests = node.client, {}
    for path in (f"/photos/album/key{index}" for index in range(10)):
        delayed_requests[path] = sign_request(node.s3_address, "PUT", path, headers=make_attempt_headers(path, 1))[1]
        client.require_success("PUT", path, b"old", headers=make_attempt_headers(path, 2))
        client.require_success("DELETE", path)
    if not is_control:
        time.sleep(2)
        client.require_success("DELETE", "/photos")
        client.require_success("PUT", "/photos", headers={"x-kavrel-prefix-depth": "1"})
    for path, headers in delayed_requests.items():
        client.require_success("PUT", path, b"new")
        Client(node.s3_address, key=None).send_request("PUT", path, b"old", headers=headers)
    return any(client.require_success("GET", path).body != b"new" for path in delayed_requests)


run_scenario(has_bug_shown)
