"""Trigger: a request without a key or TLS for /metrics on the admin address.
Expected: it reveals no bucket name.
Actual: it names the buckets.
Control: the bucket is deleted first.
"""

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import run_scenario, wait_until


def has_bug_shown(is_control):
    node = Cluster(1).initialize(1)[0]
    if is_control:
        node.client.require_success("DELETE", "/photos")
    else:
        node.put_objects(["key"], 10)
    return wait_until(lambda: b"photos" in Client(node.admin_address, key=None).send_request("GET", "/metrics").body, 30, 1)


run_scenario(has_bug_shown)
