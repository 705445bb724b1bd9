# `Pragma: no-cache` was stored as `Cache-Control`

Found by an independent test of the clients. The object was then served with a header that nobody had sent.

## Cause

Go's HTTP server adds `Cache-Control: no-cache` to such a request before any handler runs.

## Fix

The value is dropped if a SigV4 signature shows that the client did not send it. With SigV2, or a presigned URL that does not sign `Pragma`,
the handler cannot tell it from a request with both headers, and keeps it. Telling them apart would take a second HTTP parser on each connection.

## Tests

`s3api.TestPragmaIsNotStoredAsCacheControl`.
