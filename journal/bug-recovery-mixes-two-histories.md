# A recovery from a divergence mixed two histories

**Found by** an independent test of restored machines.

**Symptom.** `cluster recover` kept a bucket of one history and the shards of the other. The new buckets of both histories lost their
objects, and one object stayed counted without a bucket.

**Cause.** Each shard continued from its own highest applied index. The control group took the map with the highest version,
whichever survivor the plan named. Neither number relates one group to another.

**Fix.** In each diverged group, the members whose logs match a quorum form one side, and the others the second. The plan sums the applied
indexes of each side over all groups, and selects the same side in each. Where the logs show no sides, the nodes' sides in other groups decide.
A diverged control group takes its map from its survivor's log, under a version above that of both histories.

**Cost.** A single group can lose its longer history.

| Option | Verdict |
|---|---|
| Rank the nodes | In a large cluster, diverged groups have no node in common. |
| Take the side of the leader that noticed | Either side can win the election, also in different groups of one cluster. |
| Always take the restored majority | A few seconds after a restore would outweigh every write since the image. |
| Keep the buckets of both maps | It brings back a deleted bucket with its former access settings, and cannot join two buckets of one name. |

**Objects without a bucket.** A shard that did not stop has only one history left, and may have objects of a bucket that only the discarded map had.
`status` counted them like any others. It now reports them as orphaned, and the import of an export with that bucket restores them.

**Their space.** They may be the only copies, so only an operator's command deletes them: `bucket purge-orphaned` (`TestPurgeFreesTheSpaceOfALostBucket`). It sends each shard ordinary deletions
by version ID, so it needs no new log entry and respects object lock. A write-off would also have ignored locks and closed the shard's epochs. With an export, an import and ordinary deletions free the space
(`TestObjectsOfALostBucketAreKeptUntilTheyAreImportedAndDeleted`). A shard cannot recreate the bucket, because it lacks the name and the prefix depth that route its keys. Importing the discarded
map's buckets during the recovery was not built: it fails for a name that both histories used, and an interrupted recovery would have lost that map.

**Tests.** `TestStatusCountsTheObjectsOfALostBucketSeparately`, `TestRecoveryKeepsOneHistoryInAllDivergedGroups`, `health.TestRecoverySelectsTheSameSideOfEveryDivergedGroup`.

The [epochs of the map](bug-forked-cluster-map.md) have since replaced the choice of one map: a recovery merges those of the answering nodes.
