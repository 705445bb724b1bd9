"""Trigger: 480 buckets get lifecycle, CORS and policy documents within the documented limits, so the cluster map exceeds 64 MiB.
One node is then wiped and started.
Expected: the node heals and an export can be imported, or the settings are refused.
Actual: the node never joins, and `cluster import` refuses the cluster's own export.
Control: 200 buckets.
"""

import collections
import json

from harness.cluster import Cluster
from harness.scenario import log_message, map_concurrently, run_scenario


def configure_bucket(node, name):
    rules = "".join(f"<Rule><ID>r{index}</ID><Prefix>{index:04}{'p' * 1000}</Prefix><Status>Enabled</Status>"
                    "<Expiration><Days>30</Days></Expiration></Rule>" for index in range(57))
    origins = "".join(f"<AllowedOrigin>https://{index:04}{'o' * 230}.example</AllowedOrigin>" for index in range(230))
    resources = [f"arn:aws:s3:::{name}/{index:04}{'p' * 960}*" for index in range(20)]
    documents = {
        "lifecycle": f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>",
        "cors": f"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>{origins}</CORSRule></CORSConfiguration>",
        "policy": json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": resources}]}),
    }
    node.client.send_request("PUT", f"/{name}")
    return tuple(node.client.send_request("PUT", f"/{name}", document.encode(), {kind: ""}).status for kind, document in documents.items())


def has_bug_shown(is_control):
    cluster = Cluster(3, server_arguments=("--memory", "1GiB"))
    gateway, _, wiped = cluster.initialize(4)
    names = [f"bucket-{index:04}" for index in range(200 if is_control else 480)]
    log_message(collections.Counter(map_concurrently(lambda name: configure_bucket(gateway, name), names, 4)))
    export_path = cluster.directory + "/cluster.json"
    gateway.require_command("cluster", "export", export_path)
    is_imported = gateway.run_command("cluster", "import", export_path, "--dry-run").returncode == 0
    wiped.wipe()
    wiped.start()
    is_healed = gateway.wait_healed(60)
    log_message(f"imported: {is_imported}, healed: {is_healed}")
    return not (is_imported and is_healed)


run_scenario(has_bug_shown)
