"""Trigger: 60 CompleteMultipartUpload bodies of 4 MB, 0.1 s apart, whose root element has 800,000 attributes.
Expected: MalformedXML, within --memory.
Actual: a peak far above it. The limits count elements and levels, and nothing bounds the bodies that are decoded at once.
Control: white space instead of the attributes.
"""

import collections
import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.scenario import log_message, map_concurrently, run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    body = b"<CompleteMultipartUpload" + (b"     " if is_control else b' a=""') * 800_000 + b"/>"

    def send_completion(index):
        time.sleep(0.1 * index)
        return node.client.send_request("POST", "/photos/video", body, {"uploadId": "1" * 32}).status

    statuses = collections.Counter(map_concurrently(send_completion, range(60), 60))
    peak_mib = node.read_memory_mib("VmHWM")
    log_message(f"{statuses}; peak of {peak_mib} MiB")
    return peak_mib > 1.25 * MEMORY_MIB


run_scenario(has_bug_shown)
