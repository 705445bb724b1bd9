# Without the control group, bucket checks failed at random

Found by an independent test of the S3 fixes: 13 of 60 HeadBucket calls got 503 with two of six nodes down.
Behind nginx, CreateBucket of an existing bucket took 11 s.

## Cause

The [check of a stale record](bug-isolated-node-answers-bucket-calls.md) asked one random shard. Every proxied CreateBucket is a possible retry, and waited
for a record in the control group that had just failed to answer.

## Fix

Sixteen shards are asked at once, and the first answer counts. The record is not attempted after a failed sync.

## Tests

`s3api.TestBucketCheckNeedsNeitherTheControlGroupNorEveryShard`.
