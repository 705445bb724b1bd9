"""Trigger: `s3cmd put --acl-private` into a public bucket.
Expected: a read without a key gets 403.
Actual: s3cmd sends no ACL, so the object follows its bucket.
Control: --add-header=x-amz-acl:private.
"""

import os
import subprocess

from harness.cluster import Cluster
from harness.s3 import ACCESS_KEY, SECRET_KEY, Client
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(1).initialize(1)[0]
    node.client.require_success("PUT", "/photos", query={"acl": ""}, headers={"x-amz-acl": "public-read"})
    subprocess.run([
        "s3cmd", "--config", os.devnull, "--host", node.s3_address, "--host-bucket", node.s3_address, "--no-ssl", "--access_key", ACCESS_KEY,
        "--secret_key", SECRET_KEY, "put", "--acl-private", *["--add-header=x-amz-acl:private"] * is_control, __file__, "s3://photos/key",
    ], check=True)
    return Client(node.s3_address, key=None).send_request("GET", "/photos/key").status == 200


run_scenario(has_bug_shown)
