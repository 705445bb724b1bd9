"""Prints the statuses of the presigned requests that SigV2 cannot sign safely.

Arguments: endpoint, and the signature version or "default". The buckets photos and photos2, which has object lock, hold "key".
"""

import sys

import boto3
import urllib3
from botocore.config import Config

endpoint, signature_version = sys.argv[1:]
client = boto3.client("s3", endpoint_url=endpoint, config=None if signature_version == "default" else Config(signature_version=signature_version))


def send_request(method, operation, bucket, headers=None, removed_parameter=None, **parameters):
    url = client.generate_presigned_url(operation, {"Bucket": bucket, "Key": "key", **parameters})
    if removed_parameter and signature_version == "default":
        url = url.replace(removed_parameter + "&", "")
    body = b"<LegalHold><Status>OFF</Status></LegalHold>" if method == "PUT" else None
    response = urllib3.request(method, url, body=body, headers=headers, retries=False)
    assert response.status == 200 or b"SigV4" in response.data, response.data
    return response.status


print(
    send_request("PUT", "put_object", "photos", {"x-amz-meta-caption": "cat"}, Metadata={"caption": "cat"}),
    send_request("PUT", "put_object", "photos", {"x-amz-tagging": "a=b"}, Tagging="a=b"),
    send_request("GET", "get_object", "photos", VersionId="null", ResponseContentType="image/jpeg"),
    send_request("GET", "get_object", "photos2"),
    send_request("PUT", "put_object_legal_hold", "photos2", removed_parameter="legal-hold"),
)
