"""Sends signed S3 requests, without retries."""

import collections
import hashlib
import hmac
import http.client
import re
import socket
import threading
import time
import urllib.parse

from harness.scenario import require

ACCESS_KEY, SECRET_KEY = "root", "root-secret-key"

Response = collections.namedtuple("Response", "status body headers")


def sign_request(host, method, path, query=None, headers=None, key=(ACCESS_KEY, SECRET_KEY)):
    """Returns the request target and the headers of a SigV4 request with an unsigned payload. A key of None signs nothing."""
    encoded_path = urllib.parse.quote(path)
    encoded_query = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
    target = encoded_path + ("?" + encoded_query if encoded_query else "")
    if key is None:
        return target, headers or {}
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": host, "x-amz-date": timestamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
    names = sorted(headers)
    canonical_headers = "".join(f"{name}:{headers[name]}\n" for name in names)
    canonical_request = "\n".join([method, encoded_path, encoded_query, canonical_headers, ";".join(names), headers["x-amz-content-sha256"]])
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    signature = f"AWS4{key[1]}".encode()
    for text in [*scope.split("/"), "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical_request.encode()).hexdigest()])]:
        signature = hmac.digest(signature, text.encode(), "sha256")
    headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={key[0]}/{scope}, SignedHeaders={';'.join(names)}, Signature={signature.hex()}"
    return target, headers


def format_request_head(host, method, path, query=None, headers=None, key=(ACCESS_KEY, SECRET_KEY)):
    """Returns the bytes of a signed request without its body."""
    target, headers = sign_request(host, method, path, query, headers, key)
    return (f"{method} {target} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode()


def open_connection(address):
    ip_address, port = address.split(":")
    return socket.create_connection((ip_address, int(port)), timeout=60)


def find_elements(response, name):
    return re.findall(f"<{name}>([^<]*)</{name}>", response.body.decode())


def generate_body(key, size):
    return hashlib.shake_128(key.encode()).digest(size)


class Client:
    """Keeps one connection to address for each thread."""

    def __init__(self, address, key=(ACCESS_KEY, SECRET_KEY), timeout=60):
        self.address, self.key, self.timeout, self.thread_state = address, key, timeout, threading.local()

    def send_request(self, method, path, body=b"", query=None, headers=None):
        """The status of the response is 0 after a transport error."""
        if not hasattr(self.thread_state, "connection"):
            self.thread_state.connection = http.client.HTTPConnection(self.address, timeout=self.timeout)
        connection = self.thread_state.connection
        target, headers = sign_request(self.address, method, path, query, headers, self.key)
        try:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return Response(response.status, response.read(), response.headers)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Response(0, repr(error).encode(), {})

    def send_until_answered(self, *arguments, timeout=30, **options):
        """Repeats a request while it gets 503 or a transport error, and returns the last response."""
        deadline = time.monotonic() + timeout
        while (response := self.send_request(*arguments, **options)).status in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        return response

    def set_versioning(self, status):
        self.require_success("PUT", "/photos", f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode(), {"versioning": ""})

    def require_success(self, method, path, body=b"", query=None, headers=None):
        response = self.send_request(method, path, body, query, headers)
        require(response.status // 100 == 2, f"{method} {path[:80]}: status {response.status}, expected 2xx: {response.body[:300]!r}")
        return response
