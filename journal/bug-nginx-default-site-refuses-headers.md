# nginx dropped or refused signed headers beside another site

Found by an independent test of the clients. With Debian's default site enabled, a request with a long line or an underscore in a header's name could fail.

## Cause

`deploy/nginx.conf` set `ignore_invalid_headers` and `large_client_header_buffers` in its `server` block. nginx uses the values of the port's
default site until it has read `Host`. The tests ran nginx with no other site.

## Fix

Both are set for all sites.

## Tests

Every nginx test in test/process now has another default site. `TestNginxServesTheLargestMetadata` failed with it.
