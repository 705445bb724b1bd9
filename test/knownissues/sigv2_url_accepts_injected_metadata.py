"""Trigger: an application presigns a PUT with SigV2, and a metadata value from its user has a line feed and a second header.
Expected: the URL stores no header that the application did not name.
Actual: the object gets the second header.
Control: the signed value has no line feed.
"""

import base64
import hmac
import time

from harness.cluster import Cluster
from harness.s3 import ACCESS_KEY, SECRET_KEY, Client
from harness.scenario import run_scenario


def has_bug_shown(is_control):
    node = Cluster(1).initialize(1)[0]
    expiry_time, caption = str(int(time.time()) + 600), "cat" if is_control else "cat\nx-amz-meta-reviewed:yes"
    signature = hmac.digest(SECRET_KEY.encode(), f"PUT\n\n\n{expiry_time}\nx-amz-meta-caption:{caption}\n/photos/key".encode(), "sha1")
    query = {"AWSAccessKeyId": ACCESS_KEY, "Expires": expiry_time, "Signature": base64.b64encode(signature).decode()}
    Client(node.s3_address, key=None).send_request("PUT", "/photos/key", b"x", query, {"x-amz-meta-caption": "cat", "x-amz-meta-reviewed": "yes"})
    return node.client.send_request("HEAD", "/photos/key").headers.get("x-amz-meta-reviewed") == "yes"


run_scenario(has_bug_shown)
