# A cut-off node answered bucket calls from its stale map

Found by independent tests of the clients and of the core. The node acknowledged a CreateBucket that created nothing, returned old settings, and
answered an anonymous listing of zero keys. Other calls got 503 only after 19 s.

## Cause

Without an answer from the control group, these calls used the local map. A caller of `SyncMap` could wait for one whole timeout, and then for its own.

## Fix

Reads of settings need the control group. HeadBucket, GetBucketLocation, CreateBucket of an existing bucket and an empty listing let one shard
confirm the record instead, because rclone and minio-go send them before object requests, which must work without the control group. One
shard suffices: every acknowledged change and deletion has reached all. `SyncMap` has one timeout.

## Tests

`s3api.TestIsolatedNodeAnswersNoBucketCall`.
