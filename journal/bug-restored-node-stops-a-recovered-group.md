# One restored node stopped a healthy control group

**Found by** an independent test of the map's branches, with real processes. [An earlier fix](bug-recovery-supersedes-a-restored-branch.md) caused it, and no release had it.

**Symptom.** A storage node was restored from a copy with map changes that a later recovery had discarded. The control group stopped, and the advised
`cluster recover` merged those changes, so a discarded key worked again.

**Cause.** `Node.RecoveryCount` proves that the node was restored, but not whether its branch is older or newer than the recovery.

**Fix.** With that count, the node commits `Node.DiscardedPosition`, the position of the map that the recovery superseded on it. A map of that epoch, up to that version,
has no change that was not given up before, so it is superseded again. Restored voters that go on start another epoch, and still stop the group.

**Cost.** About 40 bytes in the record of each storage node that had another branch.

**Test.** `TestNodeRestoredToADiscardedBranchCatchesUp`. `TestRestoredVotersStopTheRecoveredGroup` covers the earlier fix.

## What remains

The group still stops in three cases. The merge then restores the discarded keys and buckets.

- The copy is of an earlier discarded epoch than the node's last, as in `TestKnownIssueCopyOfAnEarlierDiscardedEpochStopsTheControlGroup`.
- The node restarted between its installation of the recovered map and the commit, because it holds the position only in memory until then.
- A further recovery has superseded another branch on that node.

A comparison of versions alone would cover the first case, but would also supersede restored voters that have made few changes. A list of all discarded epochs
in each node's record would be safe. It was not tried.
