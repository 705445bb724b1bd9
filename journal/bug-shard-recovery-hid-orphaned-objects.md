# A recovery of shards alone hid orphaned objects

Found by an independent test of the operator's tools. A shard's survivor had missed the deletes that emptied a bucket, and the bucket's deletion.
Its objects returned and took space, but `bucket list-orphaned` was empty, so they could not be purged.

## Cause

Orphans were sought only after a recovery of the control group.

## Fix

They are sought after any recovery. An import of that bucket still gives it a new ID, because the old one would bring back objects that users deleted.

## Tests

`TestObjectsThatAShardRecoveryReturnsToADeletedBucketAreOrphaned`.
