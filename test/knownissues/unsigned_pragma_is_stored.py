"""Trigger: a PUT has `Pragma: no-cache`, which its signature does not cover.
Expected: the object has no Cache-Control.
Actual: it has `Cache-Control: no-cache`.
Control: no Pragma.
"""

from harness.cluster import Cluster
from harness.s3 import format_request_head, open_connection
from harness.scenario import require, run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(1)[0]
    head = format_request_head(node.s3_address, "PUT", "/photos/key", headers={"content-length": "1"})
    connection = open_connection(node.s3_address)
    connection.sendall((head if is_control else head.replace(b"\r\n", b"\r\nPragma: no-cache\r\n", 1)) + b"x")
    require(b" 200 " in connection.makefile("rb").readline(), "the PUT did not get status 200")
    return "Cache-Control" in node.client.require_success("HEAD", "/photos/key").headers


run_scenario(has_bug_shown)
