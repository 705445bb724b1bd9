# The merge of two maps dropped a bucket or its change without naming it

**Found by** an independent test of [the merge](bug-forked-cluster-map.md). No release had the bug.

| Symptom | Cause | Fix |
|---|---|---|
| A bucket that the survivor's history had deleted vanished, with the objects that the other history had stored in it. | The merge assumed that the shards continue the survivor's history. Each can continue either. | One rule serves both directions: a bucket that only one history has stays, and becomes private and is named unless that history created it. |
| A bucket stayed public although one history had made it private before 4,096 other changes. | `Map.Changes` dropped its oldest entries, and a subject without one counts as unchanged. | Only entries of deleted subjects are dropped. A bucket from before the fork that one history lacks was deleted there, so each entry has the version of its creation. |

**Cost.** A bucket that was deleted after the restore returns, empty. The map has about 30 bytes more for each bucket and key.

Dropping the bucket if it has no objects was rejected: nodes accept writes between the count and the recovery.

**Test.** `control.TestMergeKeepsOrNamesEachChange`. Its case "own deletion" required the loss of the bucket, and now requires that it stays and is named.
