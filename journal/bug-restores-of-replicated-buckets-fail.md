# Three restores failed

**Found by** independent tests of the manual's procedures, with real processes. Nothing was lost.

| Symptom | Cause | Fix |
|---|---|---|
| After `cluster import --restore-destinations all`, `bucket import` from the replica got `ReplicaNotApproved`, in 3 of 3 runs. Its advice would have made the only copy the replica of an empty bucket. | An import [reserves its term](bug-source-takes-the-promotions-term.md) at the replica, which had approved the lost cluster. | A destination that has not approved the bucket needs no reservation. It gets the term after its approval, before any version. |
| `bucket import` stopped halfway with `QuotaExceeded` for a bucket that had been above its quota. | `cluster import` restores the quota first. | An operator's import bypasses the quota, as the restore with rclone does. Clients and replications still obey it. |
| The restore of a replica's backup with rclone got 403. | The export restores the bucket as a read-only replica, and the manual lacked the promotion. | The plan of `cluster import` and the manual name `replication promote`. |

The import could have refused a bucket above its quota before it starts, but only a listing of all versions gives the size.
`cluster import` could have restored a replica as writable, but a rebuilt second site must refuse clients until its source has refilled it.

**Tests.** `scenarios.TestImportNeedsNoTermFromADestinationWithAnotherSource`, `scenarios.TestImportRestoresABucketThatIsAboveItsQuota` and `scenarios.TestImportedReplicaThatARecoveryLostHasItsHiddenVersions`.
