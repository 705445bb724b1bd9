# Idle S3 connections locked out new clients

Found by an independent test of the limits.

## Symptom and cause

Above the connection limit every request got 503, and idle connections counted. An idle node refused new clients for the two minutes of the idle timeout.

## Fix

Only connections with a request in progress count for the 503. Above the limit, a new connection closes those that have been idle for 2 s,
longest first. Above twice the limit it closes the longest idle one of any age, which is itself if all others are active.
The 2 s exceed the `keepalive_timeout` of `deploy/nginx.conf`, because nginx cannot repeat an upload that races with a close.

One list keeps the order, so a request allocates nothing for it and an eviction scans nothing.

## Cost

Above the limit, a client that reuses a connection just as it is closed must retry, as at the idle timeout.

## Tests

`s3api.TestIdleConnectionsDoNotLockOutANewClient` and `s3api.TestOnlyLongIdleConnectionsAreEvictedBelowTwiceTheLimit`.
`TestConnectionAndHeaderLimits` expected the lock-out, and now fills the limit with running uploads.
