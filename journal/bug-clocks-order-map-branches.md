# Wall clocks decided whether a recovery superseded a map

**Found by** an independent test of [the epochs of the cluster map](bug-forked-cluster-map.md). No release had the bug.

**Symptom.** After an ordinary recovery with one wrong clock, a returning gateway stopped the control group and answered 503 until a second recovery.
Conversely, a recovery that a fast clock had dated superseded the changes of a cluster that was later restored to before it: two healthy nodes exited as removed,
a revoked key worked and a bucket was lost.

**Cause.** A recovery superseded each epoch with an earlier start time, and those times came from different machines. The two maps alone cannot show
whether the other branch ended before the recovery or began after a restore.

## Fix

The running control group decides, and no times are compared.

- A node takes a map that does not descend from its own only from a control leader or from its own control replica. If another node has such a map, it asks that map's leader.
  After a restore to before the recovery that leader does not exist, so both branches stay until a recovery merges them.
- A leader supersedes each map with fewer recoveries, except that of the last recovery's voter. That node has had the recovered map, so another branch there proves a restore,
  and the leader stops the group.
- A recovery merges all branches of the answering nodes, including one that an earlier recovery would have superseded.

**Cost.** A node with discarded changes keeps its map, and [answers 503](bug-removed-voters-form-a-second-cluster.md), while the recovered group has no leader. Just after a merge, a node that meets a stopped replica
answers 503 until it has reached the leader. `Epoch` has a new field, at cluster version 3.

| Option | Verdict |
|---|---|
| Treat every unknown epoch as a fork | Each absent node with a later change would force a second recovery. |
| Compare Raft terms | A restored group assigns them again. |
| Let every node that answered the recovery prove a restore | It may have received the map of an absent node before the recovered one. |

## What remains

The recovered group superseded a branch that went on without the recovery's voter. [Now each storage node proves its own restore](bug-recovery-supersedes-a-restored-branch.md).

## Tests

`TestRecoverySupersedesAnAbsentNodeDespiteASlowClock`, `TestRecoveryOfAnotherBranchDoesNotReplaceLaterChanges`, `TestRestoredVotersStopTheRecoveredGroup`.
