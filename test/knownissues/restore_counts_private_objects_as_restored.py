"""Trigger: `restore-attributes` gets an older file, which lacks a public object, and then the current one.
Expected: the second run restores the ACL, or reports that it did not.
Actual: it counts the object as restored, and the object stays private.
Control: only the current file is restored.
"""

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    older_path, current_path = node.data_directory + ".older", node.data_directory + ".current"
    node.run_attribute_command("save-attributes", older_path)
    node.client.require_success("PUT", "/photos/key", b"data", headers={"x-amz-acl": "public-read"})
    node.run_attribute_command("save-attributes", current_path)
    node.client.require_success("PUT", "/photos/key", b"data")
    if not is_control:
        node.run_attribute_command("restore-attributes", older_path)
    result = node.run_attribute_command("restore-attributes", current_path)
    return result["restored_count"] == 1 and Client(node.s3_address, key=None).send_request("GET", "/photos/key").status == 403


run_scenario(has_bug_shown)
