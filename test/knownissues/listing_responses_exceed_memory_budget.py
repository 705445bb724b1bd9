"""Trigger: 3,000 clients each request a page of 1,000 keys, and pause before they read it.
Expected: the node stays within --memory, or answers 503 SlowDown.
Actual: every request is admitted, and the node peaks at about three times --memory.
Control: the clients download an object of the page's size.
"""

import socket

from harness.cluster import MEMORY_MIB, Cluster
from harness.s3 import format_request_head
from harness.scenario import log_message, map_concurrently, run_scenario


def open_stalled_request(node, path, query):
    """Returns the socket of a GET whose response is read no further than its status."""
    ip_address, port = node.s3_address.split(":")
    connection = socket.socket()
    connection.settimeout(60)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    connection.connect((ip_address, int(port)))
    connection.sendall(format_request_head(node.s3_address, "GET", path, query))
    connection.recv(12)
    return connection


def has_bug_shown(is_control):
    node = Cluster(3).initialize(6)[0]
    node.put_objects([f"user/{index:06d}".ljust(60, "k") for index in range(1000)], 0)
    node.client.require_success("PUT", "/photos/video", node.client.require_success("GET", "/photos", query={"list-type": "2"}).body)
    path, query = ("/photos/video", None) if is_control else ("/photos", {"list-type": "2"})
    connections = map_concurrently(lambda _: open_stalled_request(node, path, query), range(3000))
    peak_mib = node.read_memory_mib("VmHWM")
    log_message(f"peak of {peak_mib} MiB with {len(connections)} stalled requests")
    return peak_mib > 1.25 * MEMORY_MIB


run_scenario(has_bug_shown)
