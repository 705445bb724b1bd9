"""Trigger: 1,500 clients send ListBuckets at once to a node with 10,000 buckets.
Expected: its resident memory stays within 1.25 times --memory.
Actual: it exceeds that, because bucket requests pass no admission.
Control: ten clients send them.
"""

import re
import threading

from harness.cluster import MEMORY_MIB, Cluster
from harness.scenario import log_message, map_concurrently, run_scenario

BUCKET_COUNT = 10_000


def has_bug_shown(is_control):
    (node,) = Cluster(1).initialize(1)
    map_concurrently(lambda index: node.client.require_success("PUT", f"/bucket-{index}"), range(BUCKET_COUNT), 16)
    client_count = 10 if is_control else 1500
    barrier = threading.Barrier(client_count)

    def list_buckets(_):
        node.client.send_request("HEAD", "/photos")
        barrier.wait()
        node.client.send_request("GET", "/")

    map_concurrently(list_buckets, range(client_count), client_count)
    with open(f"/proc/{node.process.pid}/status") as status_file:
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", status_file.read())[1]) / 1024
    log_message(f"peak resident memory {peak_mib:.0f} MiB, with --memory {MEMORY_MIB}MiB")
    return peak_mib > 1.25 * MEMORY_MIB


run_scenario(has_bug_shown)
