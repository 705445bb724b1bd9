"""Exercises boto3 with its default settings. Arguments: endpoint, new bucket name, certificate file."""

import io
import os
import sys
import unittest

import boto3
import urllib3
from botocore.exceptions import ClientError

endpoint, bucket, certificate_file = sys.argv[1:]
client = boto3.client("s3", endpoint_url=endpoint, verify=certificate_file)
http = urllib3.PoolManager(ca_certs=certificate_file, retries=False)


def read_object(key, **parameters):
    return client.get_object(Bucket=bucket, Key=key, **parameters)["Body"].read()


class Workload(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        client.create_bucket(Bucket=bucket)
        client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})

    def test_managed_transfers(self):
        for size in (0, 1, 17 << 20):
            data, output = os.urandom(size), io.BytesIO()
            client.upload_fileobj(io.BytesIO(data), bucket, "uploaded")
            client.copy({"Bucket": bucket, "Key": "uploaded"}, bucket, "copied")
            client.download_fileobj(bucket, "copied", output)
            self.assertTrue(output.getvalue() == data, f"contents differ for size {size}")

    def test_metadata_and_listing(self):
        keys = ["list/a b+c%20", "list/a//b", "list/a/../é", "list/\x01"]
        for key in keys:
            client.put_object(Bucket=bucket, Key=key, Body=b"", Metadata={"camera-model": "X"})
            self.assertEqual(client.head_object(Bucket=bucket, Key=key)["Metadata"], {"camera-model": "X"})
        for operation in ("list_objects", "list_objects_v2"):
            pages = client.get_paginator(operation).paginate(Bucket=bucket, Prefix="list/", PaginationConfig={"PageSize": 1})
            self.assertEqual(list(pages.search("Contents[].Key")), sorted(keys))

    def test_undelete(self):
        client.put_object(Bucket=bucket, Key="deleted", Body=b"contents")
        marker = client.delete_object(Bucket=bucket, Key="deleted")["VersionId"]
        with self.assertRaisesRegex(ClientError, "NoSuchKey"):
            read_object("deleted")
        client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "deleted", "VersionId": marker}]})
        self.assertEqual(read_object("deleted", Range="bytes=-5"), b"tents")

    def test_presigned_requests(self):
        parameters = {"Bucket": bucket, "Key": "presigned"}
        self.assertEqual(http.request("PUT", client.generate_presigned_url("put_object", parameters), body=b"put").status, 200)
        self.assertEqual(http.request("GET", client.generate_presigned_url("get_object", parameters)).data, b"put")
        form = client.generate_presigned_post(**parameters)
        self.assertEqual(http.request("POST", form["url"], fields={**form["fields"], "file": ("name", b"posted")}).status, 204)
        self.assertEqual(read_object("presigned"), b"posted")


unittest.main(argv=sys.argv[:1])
