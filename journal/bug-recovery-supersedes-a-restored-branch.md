# A recovered control group superseded the changes of restored voters

**Found by** the developer of [the fix that lets the control leader order branches](bug-clocks-order-map-branches.md). No release had this cause.

**Symptom.** Control voters were restored to before a recovery, and went on without its survivor while the later voters were off. When those had elected a leader,
the restored nodes took its map: a revoked key worked, and new buckets were gone.

**Cause.** The leader supersedes each branch with fewer recoveries, because an absent node may hold changes that the recovery gave up. Only the voter of the
recovery could prove that such a branch is the later one.

**Fix.** At cluster version 3, each storage node that has persisted a recovered map commits `Node.RecoveryCount`. A node that finds this record in a map, although
its own lacks that recovery and is of another branch, has been restored. It keeps its map, answers 503, and tells the leader, which stops the group until
`cluster recover` has merged both. The node decides with its present map, so no delayed request gives a false proof. The report names the recovery, so it is void after the merge.
`Epoch.RecoveryVoter` is removed.

| Option | Verdict |
|---|---|
| The leader compares the record with the position in a request | It must ask the node again, and a node's own control replica would still supersede the branch. |
| Record the leader of each epoch, and stop unless that node is gone | A merge keeps only the epochs of one branch, so the other would stop the group again. |

**Cost.** One map update per storage node after a recovery, and one per storage node that joins later. One node that is restored to a copy with a discarded
or merged branch stops the control group, as only the recovery's voter did before. [A later fix](bug-restored-node-stops-a-recovered-group.md) narrows that.

**Test.** `TestRestoredVotersStopTheRecoveredGroup`. One run with seven real processes kept the revocation and the bucket of the restored voters.

## What remains

As without a recovery, the branch of nodes that were removed or replaced is abandoned, and so is that of nodes which miss a further recovery.
That now includes a removed voter of the recovery.
