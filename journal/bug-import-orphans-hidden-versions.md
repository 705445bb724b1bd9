# `cluster import` cut a lost replica off from its hidden versions

**Found by** an independent test of recoveries, with real processes.

**Symptom.** A recovery lost the record of a replica that had only hidden versions. After `cluster import`, `replication undelete` restored none, and `bucket list-orphaned` showed them, in 2 of 2 runs.

**Cause.** The import [renews the ID](bug-import-reuses-the-id-of-a-deleted-bucket.md) of a bucket without content, and looked only for visible versions and uploads.

**Fix.** It also asks each shard for a hidden version. That is a third query for each shard and empty bucket, and only after a recovery.

**Test.** `scenarios.TestImportedReplicaThatARecoveryLostHasItsHiddenVersions`.
