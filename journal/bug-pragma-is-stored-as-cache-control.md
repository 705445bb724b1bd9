# `Pragma: no-cache` was stored as `Cache-Control`

Found by an independent test of the clients. The object was then served with a header that nobody had sent.

## Cause

Go's HTTP server adds `Cache-Control: no-cache` to such a request before any handler runs.

## Fix

The first fix dropped the value if a SigV4 signature showed that the client had not sent it, which left SigV2 and presigned URLs wrong.
We assumed that more would take a second HTTP parser. But `headerlimit` already scans each header's bytes to count its memory, and two
counters there record whether it had a `Cache-Control` line. That replaces the rule on signatures.

If a client pipelines, net/http may read the start of a header before the scan begins. The scan notices that it has missed the request line, and
the value then stays, since dropping one that was sent would let a cache keep the object.

## Tests

`s3api.TestPragmaIsNotStoredAsCacheControl`, and `headerlimit.FuzzCacheControlIsRemovedOnlyIfNotSent`, which compares the scan with net/http.
