"""Trigger: an object with COMPLIANCE retention is copied back into a bucket whose default retention is GOVERNANCE,
and its attributes are restored.
Expected: it is locked in COMPLIANCE mode.
Actual: the command exits with 0, and leaves the default.
Control: the bucket has no default retention.
"""

from harness.cluster import Cluster
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    client, path = node.client, node.data_directory + ".jsonl"
    client.set_versioning("Enabled")
    rule = "" if is_control else "<Rule><DefaultRetention><Mode>GOVERNANCE</Mode><Days>1</Days></DefaultRetention></Rule>"
    document = f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}</ObjectLockConfiguration>"
    client.require_success("PUT", "/photos", document.encode(), {"object-lock": ""})
    client.require_success("PUT", "/photos/key", b"data")
    retention = b"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate></Retention>"
    client.require_success("PUT", "/photos/key", retention, {"retention": ""}, {"x-amz-bypass-governance-retention": "true"})
    node.run_attribute_command("save-attributes", path)
    client.require_success("PUT", "/photos/key", b"data")
    node.run_attribute_command("restore-attributes", path)
    return client.require_success("HEAD", "/photos/key").headers["x-amz-object-lock-mode"] != "COMPLIANCE"


run_scenario(has_bug_shown)
