"""Trigger: another PUT of its key commits while a slow single PUT is open.
Expected: Last-Modified of the slow PUT is its start, so that a sync tool uploads a file that was edited since.
Actual: it is no earlier than that of the other PUT.
Control: the other PUT has another key.
"""

import email.utils
import http.client
import time

from harness.cluster import Cluster
from harness.s3 import format_request_head, open_connection
from harness.scenario import require, run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(1)[0]
    paths = ["/photos/key", "/photos/other" if is_control else "/photos/key"]
    connection = open_connection(node.s3_address)
    connection.sendall(format_request_head(node.s3_address, "PUT", paths[0], headers={"content-length": "2"}) + b"x")
    time.sleep(3)
    node.client.require_success("PUT", paths[1], b"yy")
    connection.sendall(b"x")
    response = http.client.HTTPResponse(connection)
    response.begin()
    require(response.status == 200, f"the slow PUT got status {response.status}, expected 200")
    dates = [email.utils.parsedate_to_datetime(node.client.require_success("HEAD", path).headers["Last-Modified"]) for path in paths]
    return dates[0] >= dates[1]


run_scenario(has_bug_shown)
