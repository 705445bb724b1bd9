"""Trigger: RLIMIT_NOFILE is 4,096. Clients keep 4,200 connections to each node while six others upload.
Expected: the surplus connections are refused or wait, and every node keeps running.
Actual: every node exits, because its metadata store cannot open a file.
Control: 3,000 connections to each node.
"""

import contextlib
import multiprocessing
import signal
import socket
import time

from harness.cluster import Cluster
from harness.s3 import format_request_head
from harness.scenario import run_scenario, wait_until


def hold_connections(node, connection_count):
    ip_address, port = node.s3_address.split(":")
    connections = []
    with contextlib.suppress(OSError):
        for _ in range(connection_count):
            connections.append(socket.create_connection((ip_address, int(port)), timeout=10))
            connections[-1].sendall(format_request_head(node.s3_address, "HEAD", "/photos/absent"))
    signal.pause()


def upload_objects(node, prefix):
    for index in range(1_000_000):
        response = node.client.send_request("PUT", f"/photos/{prefix}/{index}", b"x" * 100, headers={"x-amz-meta-caption": "c" * 4000})
        time.sleep(0.01 if response.status == 200 else 0.2)


def has_bug_shown(is_control):
    cluster, context = Cluster(3), multiprocessing.get_context("fork")
    for node in cluster.nodes:
        node.open_file_limit = 4096
    nodes = cluster.initialize(6)
    for index, node in enumerate(nodes * 2):
        context.Process(target=upload_objects, args=(node, index), daemon=True).start()
    time.sleep(1)
    for node in nodes:
        context.Process(target=hold_connections, args=(node, 3000 if is_control else 4200), daemon=True).start()
    return wait_until(lambda: not all(node.is_running() for node in nodes), 60)


run_scenario(has_bug_shown)
