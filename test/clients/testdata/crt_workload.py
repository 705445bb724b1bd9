"""Uploads in parts with the CRT client, which repeats the headers of a PutObject in each request that it derives.

Usage: crt_workload.py ENDPOINT BUCKET, with the key in the environment.
"""

import io
import os
import sys
from urllib.parse import urlsplit

import boto3
from awscrt.auth import AwsCredentialsProvider
from awscrt.http import HttpHeaders, HttpRequest
from awscrt.s3 import S3Client, S3RequestTlsMode, S3RequestType, S3ResponseError, create_default_s3_signing_config

PART_SIZE = 5 << 20
endpoint, bucket = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=endpoint)
credentials = AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
crt_client = S3Client(
    region="us-east-1", tls_mode=S3RequestTlsMode.DISABLED, part_size=PART_SIZE, multipart_upload_threshold=PART_SIZE,
    signing_config=create_default_s3_signing_config(region="us-east-1", credential_provider=credentials),
)


class OverwritingStream(io.BytesIO):
    """Replaces the object once the client has read everything, which is after the upload was created."""

    def readinto1(self, buffer):
        count = super().readinto1(buffer)
        if count and self.tell() == len(self.getbuffer()):
            while "Uploads" not in s3.list_multipart_uploads(Bucket=bucket):
                pass
            s3.put_object(Bucket=bucket, Key="video", Body=b"concurrent")
        return count


def put_in_parts(stream, headers):
    """Returns the HTTP status."""
    fields = {"Host": urlsplit(endpoint).netloc, "Content-Length": str(len(stream.getbuffer())), **headers}
    request = HttpRequest("PUT", f"/{bucket}/video", HttpHeaders(list(fields.items())), stream)
    try:
        crt_client.make_request(type=S3RequestType.PUT_OBJECT, request=request).finished_future.result()
    except S3ResponseError as error:
        return error.status_code
    return 200


def check_state(status, expected_status, expected_data):
    assert status == expected_status, f"status {status}, expected {expected_status}"
    assert s3.get_object(Bucket=bucket, Key="video")["Body"].read() == expected_data
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def get_etag():
    return s3.head_object(Bucket=bucket, Key="video")["ETag"]


s3.create_bucket(Bucket=bucket)
first, second = os.urandom(6 << 20), os.urandom(6 << 20)
check_state(put_in_parts(io.BytesIO(first), {"If-None-Match": "*"}), 200, first)
check_state(put_in_parts(io.BytesIO(second), {"If-None-Match": "*"}), 412, first)
first_etag = get_etag()
assert first_etag.endswith('-2"'), first_etag
attributes = {"x-amz-meta-camera": "x100", "x-amz-tagging": "a=b", "x-amz-acl": "private"}
check_state(put_in_parts(io.BytesIO(second), {"If-Match": first_etag, **attributes}), 200, second)
assert s3.head_object(Bucket=bucket, Key="video")["Metadata"] == {"camera": "x100"}
check_state(put_in_parts(io.BytesIO(first), {"If-Match": first_etag}), 412, second)
check_state(put_in_parts(OverwritingStream(first), {"If-Match": get_etag()}), 412, b"concurrent")
