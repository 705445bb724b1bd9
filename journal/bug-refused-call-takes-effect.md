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

## What remains

A proxy's replay of attempt 1 looks like any first request. If its key has ended or such a setting has changed since the first copy, it gets 403 although that copy may have committed.
The only alternative is never to answer 403 behind a proxy.

## Tests

`TestNoAttemptTakesEffectAfterNoSuchBucket`, `TestRetryGetsNoFinalRefusalByAChangedBucketSetting` and `TestRetryWithARevokedKeyGetsNoFinalRefusal`.
