"""Trigger: a proxy repeats attempt 1 of a committed PUT after its access key was revoked.
Expected: the first result, or 503.
Actual: 403, although the PUT has taken effect.
Control: the key stays valid.
"""

from harness.cluster import Cluster
from harness.s3 import Client, make_attempt_headers
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    first, second, _ = Cluster(3).initialize(1)
    key, headers = first.create_key(), make_attempt_headers("call", 1) | {"x-kavrel-proxy-request-id": "0123456789abcdef" * 2}
    Client(first.s3_address, key).require_success("PUT", "/photos/key", b"x", headers=headers)
    if not is_control:
        first.require_command("key", "revoke", key[0], "--yes")
    return Client(second.s3_address, key).send_request("PUT", "/photos/key", b"x", headers=headers).status == 403


run_scenario(has_bug_shown)
