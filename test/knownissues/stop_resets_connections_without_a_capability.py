"""Trigger: a node without CAP_NET_ADMIN, as under the files in deploy, stops gracefully while clients connect.
Expected: each connection is either refused or answered.
Actual: some are established and then reset.
Control: the node keeps the capability.
"""

import os
import signal
import threading
import time

from harness.cluster import Cluster
from harness.s3 import format_request_head, open_connection
from harness.scenario import log_message, map_concurrently, require, run_scenario

STOP_COUNT, CLIENT_COUNT = 15, 16


def count_resets(node):
    """Sends requests on new connections until one is refused."""
    reset_count = 0
    while True:
        try:
            with open_connection(node.s3_address) as connection:
                connection.sendall(format_request_head(node.s3_address, "HEAD", "/photos"))
                reset_count += not connection.recv(1)
        except ConnectionRefusedError:
            return reset_count
        except ConnectionError:
            reset_count += 1


def has_bug_shown(is_control):
    cluster = Cluster(1)
    (node,) = cluster.initialize(1)
    if not is_control:
        launcher = os.path.join(cluster.directory, "launcher")
        with open(launcher, "w") as launcher_file:
            launcher_file.write(f'#!/bin/sh\nexec setpriv --bounding-set -net_admin {node.binary} "$@"\n')
        os.chmod(launcher, 0o700)
        node.binary = launcher
    node.stop(signal.SIGTERM)
    reset_count = 0
    for _ in range(STOP_COUNT):
        node.start()
        require(node.client.send_until_answered("HEAD", "/photos").status == 200, "the node does not serve")
        threading.Timer(0.3, node.process.terminate).start()
        reset_count += sum(map_concurrently(count_resets, [node] * CLIENT_COUNT, CLIENT_COUNT))
        node.process.wait()
        time.sleep(0.1)
    log_message(f"{reset_count} connections were reset in {STOP_COUNT} stops")
    return reset_count > 0


run_scenario(has_bug_shown)
