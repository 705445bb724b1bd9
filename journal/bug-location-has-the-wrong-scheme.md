# Behind nginx with TLS, an upload's `Location` was an http:// URL

Found by an independent test of the clients, with a POST form. CompleteMultipartUpload had the same fault.

## Cause

The scheme was that of the node's own listener.

## Fix

`deploy/nginx.conf` sends `X-Forwarded-Proto`, and a node uses it if it is `http` or `https`. It needs no list of trusted proxies, because the header
changes only the response to its sender.

## Test

`s3api.TestLocationHasTheSchemeOfTheProxysClient`. A script checked it with nginx and TLS.
