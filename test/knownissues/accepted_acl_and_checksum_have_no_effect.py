"""Trigger: an object gets public-read while its bucket is public, and the bucket becomes private. A PUT has the wrong
checksum x-amz-checksum-crc32=AAAAAA== in its URL.
Expected: the object stays public, and the PUT gets BadDigest.
Actual: 403 for the object, and 200 for the PUT.
Control: the ACL is set while the bucket is private, and the wrong checksum is AAAAAQ==.
"""

from harness.cluster import Cluster
from harness.s3 import Client
from harness.scenario import log_message, run_scenario


def has_bug_shown(is_control):
    node = Cluster(3).initialize(4)[0]
    node.client.require_success("PUT", "/photos", query={"acl": ""}, headers={"x-amz-acl": "private" if is_control else "public-read"})
    node.client.require_success("PUT", "/photos/a.jpg", b"photo", headers={"x-amz-acl": "public-read"})
    node.client.require_success("PUT", "/photos", query={"acl": ""}, headers={"x-amz-acl": "private"})
    get_status = Client(node.s3_address, key=None).send_request("GET", "/photos/a.jpg").status
    put_status = node.client.send_request("PUT", "/photos/b.jpg", b"photo", {"x-amz-checksum-crc32": "AAAAAQ==" if is_control else "AAAAAA=="}).status
    log_message(f"anonymous GET: {get_status}; PUT with a wrong CRC32: {put_status}")
    return get_status != 200 or put_status == 200


run_scenario(has_bug_shown)
