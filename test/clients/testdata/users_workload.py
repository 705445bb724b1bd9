"""Runs after the code of docs/credentials.md, with the application's key in the environment."""

import io
import json
import os
import urllib.error
import urllib.request

from botocore.config import Config
from botocore.exceptions import ClientError

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
MIB = 1 << 20


def require_error(expected_code, operation, **arguments):
    try:
        operation(**arguments)
    except ClientError as error:
        assert error.response["Error"]["Code"] == expected_code, error
    else:
        raise AssertionError(f"{operation.__name__}({arguments.keys()}) succeeded")


def get_status(url, method="GET", data=None, headers=None):
    try:
        return urllib.request.urlopen(urllib.request.Request(url, data, headers or {}, method=method)).status
    except urllib.error.HTTPError as error:
        return error.code


def post_form(form, data):
    body = b"".join(
        f'--boundary\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'.encode() + value + b"\r\n"
        for name, value in [*((name, value.encode()) for name, value in form["fields"].items()), ("file", data)]
    )
    headers = {"Content-Type": "multipart/form-data; boundary=boundary"}
    return get_status(form["url"], "POST", body + b"--boundary--\r\n", headers)


def run_workload(boto3, issue_credentials, connect_device):
    credentials = issue_credentials(ENDPOINT, "alice")
    alice, bob = connect_device(ENDPOINT, credentials), connect_device(ENDPOINT, issue_credentials(ENDPOINT, "bob"))
    bob.put_object(Bucket="photos", Key="bob/dog.jpg", Body=b"dog")
    alice.upload_fileobj(io.BytesIO(bytes(12 * MIB)), "photos", "alice/video.mp4", {"ServerSideEncryption": "AES256"})
    assert alice.head_object(Bucket="photos", Key="alice/video.mp4")["ServerSideEncryption"] == "AES256"
    assert alice.list_objects_v2(Bucket="photos", Prefix="alice/")["KeyCount"] == 1

    for operation in alice.get_object, alice.put_object, alice.delete_object, alice.create_multipart_upload:
        require_error("AccessDenied", operation, Bucket="photos", Key="bob/dog.jpg")
    require_error("AccessDenied", alice.list_objects_v2, Bucket="photos")
    require_error("AccessDenied", alice.copy_object, Bucket="photos", Key="alice/a", CopySource="photos/bob/dog.jpg")
    require_error("AccessDenied", alice.put_object, Bucket="photos", Key="alice/a", Tagging="a=b")
    refused = alice.delete_objects(Bucket="photos", Delete={"Objects": [{"Key": "bob/dog.jpg"}]})
    assert refused["Errors"][0]["Code"] == "AccessDenied"

    require_error("QuotaExceeded", alice.put_object, Bucket="photos", Key="alice/large", Body=bytes(8 * MIB + 1))
    source = "photos/alice/video.mp4"
    require_error("QuotaExceeded", alice.copy_object, Bucket="photos", Key="alice/copy", CopySource=source)
    assert post_form(alice.generate_presigned_post("photos", "alice/form"), bytes(8 * MIB + 1)) == 403
    alice.put_object(Bucket="photos", Key="alice/large", Body=bytes(8 * MIB))
    require_error("QuotaExceeded", alice.put_object, Bucket="photos", Key="alice/byte", Body=b"1")
    alice.delete_objects(Bucket="photos", Delete={"Objects": [{"Key": "alice/large"}]})

    session = boto3.Session(credentials["AccessKeyId"], credentials["SecretAccessKey"], credentials["SessionToken"])
    for version in "s3", "s3v4":
        signer = session.client("s3", config=Config(signature_version=version))
        for key, is_allowed in ("alice/signed", True), ("bob/dog.jpg", False):
            assert post_form(signer.generate_presigned_post("photos", key), b"form") == (204 if is_allowed else 403)
            url = signer.generate_presigned_url("get_object", {"Bucket": "photos", "Key": key})
            assert get_status(url) == (200 if is_allowed else 403)

    role = {"RoleArn": "arn:aws:iam::kavrel:role/user", "RoleSessionName": "bob"}
    assert session.client("sts").get_caller_identity()["Arn"].endswith("/alice")
    require_error("AccessDenied", session.client("sts").assume_role, **role)
    sts = boto3.client("sts")
    require_error("MalformedPolicyDocument", sts.assume_role, **role, Policy="{}")
    everything = json.dumps({"Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": "*"}})
    limited = sts.assume_role(**role, Policy=everything, Tags=[{"Key": "kavrel:prefix-bytes", "Value": "5"}])
    bob = connect_device(ENDPOINT, limited["Credentials"])
    require_error("AccessDenied", bob.get_object, Bucket="photos", Key="alice/video.mp4")
    require_error("QuotaExceeded", bob.put_object, Bucket="photos", Key="bob/cat.jpg", Body=b"cat")

    role["RoleArn"] = "arn:aws:iam::kavrel:role/" + os.environ["LOGIN_KEY"]
    login = sts.assume_role_with_web_identity(**role, WebIdentityToken=os.environ["ID_TOKEN"])
    carol = connect_device(ENDPOINT, login["Credentials"])
    carol.put_object(Bucket="photos", Key="carol/a", Body=b"a")
    require_error("AccessDenied", carol.get_object, Bucket="photos", Key="bob/dog.jpg")
    for name, code in ("EXPIRED_TOKEN", "ExpiredTokenException"), ("FOREIGN_TOKEN", "InvalidIdentityToken"):
        require_error(code, sts.assume_role_with_web_identity, **role, WebIdentityToken=os.environ[name])
    forged = os.environ["ID_TOKEN"].rpartition(".")[0] + "." + os.environ["FOREIGN_TOKEN"].rpartition(".")[2]
    require_error("InvalidIdentityToken", sts.assume_role_with_web_identity, **role, WebIdentityToken=forged)
