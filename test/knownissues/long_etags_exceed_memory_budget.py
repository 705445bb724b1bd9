"""Trigger: 110 CompleteMultipartUpload requests with an ETag of 3.9 MB, one after another. Each gets 404.
Expected: every node stays within --memory.
Actual: the ETags enter the log, whose cache counts entries, and every idle node keeps them.
Control: ETags of 32 bytes.
"""

import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    nodes = Cluster(3).initialize(1)
    etag = "a" * (32 if is_control else 3_900_000)
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()
    statuses = {nodes[0].client.send_request("POST", "/photos/video", body, {"uploadId": "1" * 32}).status for _ in range(110)}
    time.sleep(20)
    resident_mibs = [node.read_memory_mib("VmRSS") for node in nodes]
    log_message(f"statuses {statuses}; idle nodes keep {resident_mibs} MiB")
    return min(resident_mibs) > 1.2 * MEMORY_MIB


run_scenario(has_bug_shown)
