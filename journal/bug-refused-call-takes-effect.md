# An attempt took effect after another was refused

The manual listed it as a limit, and an independent test of the core showed it: attempt 2 of a PUT got `NoSuchBucket`, the bucket was created, and
attempt 1 stored the object.

## Cause

The S3 server refused an absent bucket or bad credentials before any shard saw the call.

## Fix

From cluster version 3, a possible retry on an absent bucket runs up to its command. The gateway then records `NoSuchBucket` in each shard that a bucket
[of this name](bug-late-attempt-after-bucket-recreation.md) could use for the key, one for each prefix depth. If one of them has a success, that is the answer.
Such a request is read to its end, costs up to 17 commits for each key, and gets 503 while one of those shards is down.

An unauthenticated request must not write a record. So a write with an attempt number above 1 gets 503 for an unknown key, a wrong signature or a skewed time,
with the cause in the message. The client's next call gets the 403.
An independent test then found a final 403 for the retry of a `public-read` PUT whose bucket had become private. Refusals that depend on a bucket's
ACL, lifecycle rules or object lock now follow the same rule.

## A copy of attempt 1

A proxy's replay looks like any first request, so it got 403 after its key or such a setting had changed, although the first copy had committed.
The only alternative seemed to be never to answer 403 behind a proxy. A review proposed to keep a revoked key's secret for an hour, to let it read its calls' records.

No secret is needed to choose between two refusals. From cluster version 5, the gateway derives the call's ID from the refused request and asks the key's shard whether that call has succeeded.
If so, or without an answer, the client gets 503. The request writes nothing, and must contain the call's random ID to learn anything. Each refused write with an ID costs one query.

Three kinds keep the refusal that AWS gives too. The subject of an ended session, a part of the call's ID, is sealed in its token. The records of a DeleteObjects are in the shards of all its keys,
which an unauthenticated request must not make a node query. The control group has no query for the records of bucket calls.

## Tests

`TestNoAttemptTakesEffectAfterNoSuchBucket`, `TestRetryGetsNoFinalRefusalByAChangedBucketSetting`, `TestRetryWithARevokedKeyGetsNoFinalRefusal` and `s3api.TestCopyOfACommittedAttemptGetsNoFinalRefusal`.
