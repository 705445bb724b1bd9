"""Trigger: the tags of a bucket with 500 lifecycle rules, 1,250 CORS origins and a policy of 600 prefixes change 1,100 times.
Expected: every node stays within --memory.
Actual: the map's history keeps up to 2,048 whole copies of the bucket's record.
Control: a bucket without those documents.
"""

import json
import time

from harness.cluster import MEMORY_MIB, Cluster
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    nodes = Cluster(3).initialize(4)
    rules = "".join(f"<Rule><ID>{index}</ID><Status>Enabled</Status><Prefix>u{index}/</Prefix><Expiration><Days>30</Days></Expiration></Rule>"
                    for index in range(500))
    origins = "".join(f"<AllowedOrigin>https://{index:04}.example</AllowedOrigin>" for index in range(1250))
    resources = [f"arn:aws:s3:::photos/u{index}/*" for index in range(600)]
    documents = [] if is_control else [
        ("lifecycle", f"<LifecycleConfiguration>{rules}</LifecycleConfiguration>"),
        ("cors", f"<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod>{origins}</CORSRule></CORSConfiguration>"),
        ("policy", json.dumps({"Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": resources}]})),
    ]
    documents += [("tagging", f"<Tagging><TagSet><Tag><Key>count</Key><Value>{index}</Value></Tag></TagSet></Tagging>") for index in range(1100)]
    for name, document in documents:
        nodes[0].client.require_success("PUT", "/photos", document.encode(), {name: ""})
    time.sleep(10)
    resident_mibs = [node.read_memory_mib("VmRSS") for node in nodes]
    log_message(f"idle nodes keep {resident_mibs} MiB")
    return max(resident_mibs) > 1.25 * MEMORY_MIB


run_scenario(has_bug_shown)
