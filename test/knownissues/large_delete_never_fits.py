"""Trigger: objects with keys of 900 bytes fill three metadata volumes of 64 MiB in a cluster with one shard. A client then repeats one
DeleteObjects request of 1,000 keys for 30 s. No other program writes to the volumes.
Expected: a retry succeeds.
Actual: every attempt gets 503 although the cluster is idle and no earlier delete awaits a compaction.
Control: requests of 100 keys.
"""

import base64
import hashlib
import os
import time

from harness.cluster import Cluster
from harness.disks import mount_tmpfs
from harness.s3 import find_elements
from harness.scenario import log_message, map_concurrently, run_scenario, wait_until


def has_bug_shown(is_control):
    cluster = Cluster(3)
    for node in cluster.nodes:
        node.data_directory = mount_tmpfs(64) + "/kavrel"
        node.extra_arguments += ["--body-dir", f"{cluster.directory}/{node.name}-bodies"]
    node, stored_keys = cluster.initialize(1)[0], []
    while True:
        keys = [base64.urlsafe_b64encode(os.urandom(675)).decode() for _ in range(500)]
        statuses = map_concurrently(lambda key: node.client.send_request("PUT", f"/photos/{key}").status, keys, 16)
        stored_keys += [key for key, status in zip(keys, statuses, strict=True) if status == 200]
        if 200 not in statuses:
            break
    time.sleep(5)
    log_message(len(stored_keys), "objects;", [row["metadata_volume"] for row in node.get_status()["nodes"]])
    items = "".join(f"<Object><Key>{key}</Key></Object>" for key in stored_keys[:100 if is_control else 1000])
    body, messages = f"<Delete><Quiet>true</Quiet>{items}</Delete>".encode(), set()

    def delete_objects():
        response = node.client.send_request("POST", "/photos", body, {"delete": ""}, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()})
        messages.update(find_elements(response, "Message"))
        return response.status == 200 and not find_elements(response, "Code")

    is_deleted = wait_until(delete_objects, 30, 5)
    log_message("deleted:", is_deleted, messages)
    return not is_deleted


run_scenario(has_bug_shown)
