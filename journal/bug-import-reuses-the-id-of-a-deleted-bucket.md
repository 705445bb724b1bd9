# `cluster import` reused the ID of a deleted bucket

**Found by** an independent test of the operator's tools.

**Symptom.** A bucket was imported, deleted, and imported again from an older export; every PUT then got 503 while `status` said HEALED.
A bucket whose versioning was enabled after the export, and which was then deleted and imported, reported no versioning and kept every version.

**Cause.** A shard keeps the row of a deleted bucket, with its seal, revision and versioning mode. The import reused the ID and guessed a
revision above the seal, and no revision returns a row to unversioned.

**Fix.** An imported bucket gets a new ID, as a created one does. It keeps the exported ID only if a shard has a version or an upload under it.
Only a recovery of the control group removes such a bucket from the map, so the shards are asked only after one. The asked node chooses
the ID, and the log entry is unchanged.

**Cost.** After a recovery, an import of missing buckets needs a leader in every shard. An export of another cluster no longer finds the
objects of an imported bucket that a later recovery lost; an export of the cluster itself does.

**A bucket that keeps its ID** had the same wrong mode if versioning was first set after the export. From cluster version 3 on, every shard reports
its mode, and a bucket that was exported without one takes that of the highest revision.

**Tests.** `TestImportedBucketInheritsNothingFromItsDeletedPredecessor`, `TestImportedBucketThatARecoveryLostHasItsObjects`,
`TestImportedBucketHasTheVersioningThatWasSetAfterTheExport`.
