"""Trigger: `rclone copy --metadata` of two keys that differ only in Unicode normalization, and of an object that was
overwritten with equal size and modification time since the last copy.
Expected: the copy equals the source.
Actual: one key is absent and one object has its old bytes, and rclone exits with 0.
Control: the keys and the sizes differ.
"""

import os
import subprocess

from harness.cluster import Cluster
from harness.s3 import ACCESS_KEY, SECRET_KEY
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    environment = {"PATH": os.environ["PATH"], "HOME": node.cluster.directory} | {f"RCLONE_CONFIG_KAVREL_{name}": value for name, value in [
        ("TYPE", "s3"), ("PROVIDER", "Other"), ("ENDPOINT", f"http://{node.s3_address}"), ("ACCESS_KEY_ID", ACCESS_KEY), ("SECRET_ACCESS_KEY", SECRET_KEY)]}
    bodies = {"caf\u00e9.jpg": b"first", "cafe2.jpg" if is_control else "cafe\u0301.jpg": b"second"}
    for body in b"orientation=1", b"orientation=6" + b" " * is_control:
        bodies["rotated.jpg"] = body
        for key, content in bodies.items():
            node.client.require_success("PUT", f"/photos/{key}", content, headers={"x-amz-meta-mtime": "1700000000"})
        subprocess.run(["rclone", "copy", "--metadata", "kavrel:photos", "kavrel:backup"], env=environment, check=True)
    return any(node.client.send_request("GET", f"/backup/{key}").body != body for key, body in bodies.items())


run_scenario(has_bug_shown)
