# A retry by the CRT client took effect twice

Found by an independent test of the clients. With `preferred_transfer_client = crt`, the response to a PUT of `aws s3 cp` was lost, and another client
overwrote the key. The retry restored the older bytes. 1d27b62 has the fault, and f128536 does not.

## Cause

botocore serializes the request once, with `attempt=1`. The library aws-c-s3 signs each retry again and repeats that header. A repeated attempt number
[starts a new call](request-identity.md).

## Fix

aws-c-s3 appends `CRTS3NativeClient/` to the `User-Agent` of every request. Such a request counts as one without an attempt number, which is
a retry whenever its call has a result. botocore draws the ID with `uuid4`, which is not repeated after a fork. The C++ SDK, whose forked
processes do repeat IDs, keeps the earlier rule. Whether its own CRT client sends an ID at all was not checked.

No key, row or message changes, so no cluster version is needed. A record without attempt numbers is a result for a node of 1d27b62 too.

| Option | Why not |
|---|---|
| Treat a repeated number as a retry unless the C++ SDK sent it | Any other client that repeats IDs would lose writes. |
| Compare signing times | A forked client's second call has a later one too. |

## Cost and limits

Each request of this client is a possible retry, as behind nginx: an upload to an absent bucket is read before it is refused.
Its retry gets 403 if its key has ended meanwhile, because a 503 would hide every mistyped key. A node of 1d27b62 still applies a second
`attempt=1`, and so does any node behind a proxy that replaces `User-Agent`.

## Test

`s3api.TestRepeatedAttemptNumberIsARetryOnlyFromTheCRTClient`.
