"""Trigger: a gateway has a map change that an ordinary recovery discards. It returns while two control voters of the recovered cluster are down.
Expected: it takes the recovered map from a running node, and serves the shards that have a majority.
Actual: it keeps its map, and answers 503 until the control group has a leader.
Control: the gateway stops before the discarded change.
"""

import collections
import re
import time

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import log_message, map_concurrently, require, run_scenario


def get_status(node, path, **options):
    try:
        return Client(node.s3_address, timeout=15, **options).send_request("GET", path).status
    except OSError:
        return 0


def has_bug_shown(is_control):
    cluster = Cluster(3)
    survivor, *lost = cluster.initialize(16)
    gateway = cluster.start_gateway()
    revoked_key = gateway.create_key()
    require(gateway.wait_healed(60), "the cluster did not heal after its start")
    if is_control:
        gateway.stop()
    survivor.stop()
    for node in lost:
        # An election starts an epoch that the survivor lacks.
        node.stop()
        node.start()
        time.sleep(3)
    lost[0].require_command("bucket", "create", "late")
    for node in (gateway, *lost):
        node.stop()
    survivor.start()
    time.sleep(4)
    survivor.require_command("cluster", "recover", *(node.name for node in lost), "--yes")
    members = [survivor] + [cluster.add_node(f"zone{index + 4}") for index in range(5)]
    for node in members[1:]:
        node.start()
    time.sleep(6)
    require(survivor.wait_healed(120, "--moves"), "the cluster did not heal after the recovery")
    keys = [f"key{index}" for index in range(32)]
    survivor.put_objects(keys, 100)
    log_message("key revoke:", survivor.run_command("key", "revoke", revoked_key[0], "--yes").stdout)
    control_row = re.search(r"^control .*", survivor.require_command("status", "--all-shards"), re.MULTILINE)[0]
    stopped = [cluster.find_node(name) for name in dict.fromkeys(re.findall(r"node\d+", control_row)) if name != survivor.name][:2]
    for node in stopped:
        node.stop()
    time.sleep(5)
    paths = [f"/photos/{key}" for key in keys]
    paths = [path for path, status in zip(paths, map_concurrently(lambda path: get_status(survivor, path), paths, 32), strict=True) if status == 200]
    log_message(control_row, "; readable keys without a control leader:", len(paths))
    gateway.start()
    time.sleep(15)
    results = map_concurrently(lambda path: get_status(gateway, path), paths, 32)
    log_message("GET on the gateway:", collections.Counter(results), "HEAD of the bucket with the revoked key:",
                Client(gateway.s3_address, revoked_key).send_request("HEAD", "/photos").status)
    for node in stopped:
        node.start()
    time.sleep(10)
    log_message("with a control leader:", get_status(gateway, paths[0]), get_status(gateway, paths[0], key=revoked_key))
    return any(status != 200 for status in results)


run_scenario(has_bug_shown)
