"""Trigger: a client reads a large object steadily at 16 kB/s for 100 s, and then at full speed.
Expected: it gets all bytes, because a download counts as stalled only below 4.4 kB/s.
Actual: the node closes the connection after a minute.
Control: 64 kB/s.
"""

import http.client
import time

from harness.cluster import Cluster
from harness.s3 import sign_request
from harness.scenario import run_scenario

OBJECT_SIZE = 40 << 20


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    node.put_objects(["audio"], OBJECT_SIZE)
    target, headers = sign_request(node.s3_address, "GET", "/photos/audio")
    connection = http.client.HTTPConnection(node.s3_address, timeout=60)
    connection.request("GET", target, headers=headers)
    response, byte_count, deadline = connection.getresponse(), 0, time.monotonic() + 100
    while data := response.read(16000 if is_control else 4000):
        byte_count += len(data)
        time.sleep(0.25 * (time.monotonic() < deadline))
    return byte_count != OBJECT_SIZE


run_scenario(has_bug_shown)
