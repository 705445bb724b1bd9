"""Trigger: a client overwrites objects after `restore-attributes` has listed them.
Expected: the new data is not readable without a key.
Actual: it gets the saved public-read, and likewise the saved tags and retention.
Control: the overwrites precede the command.
"""

from harness.cluster import Cluster
from harness.s3 import Client, generate_body
from harness.scenario import map_concurrently, run_scenario, wait_until


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    anonymous, path = Client(node.s3_address, key=None), node.data_directory + ".jsonl"
    keys = [f"key{index:04}" for index in range(900)]
    map_concurrently(lambda key: node.client.require_success("PUT", f"/photos/{key}", generate_body(key, 10), headers={"x-amz-acl": "public-read"}), keys)
    node.run_attribute_command("save-attributes", path)
    node.put_objects(keys, 10)

    def replace_objects():
        # The first restored ACL shows that the command has listed the objects.
        wait_until(lambda: is_control or anonymous.send_request("GET", f"/photos/{keys[0]}").status == 200, 60, 0.005)
        node.put_objects(keys[-20:], 20)

    map_concurrently(lambda step: step(), [replace_objects, lambda: node.run_attribute_command("restore-attributes", path)], 1 if is_control else 2)
    return any(anonymous.send_request("GET", f"/photos/{key}").status == 200 for key in keys[-20:])


run_scenario(has_bug_shown)
