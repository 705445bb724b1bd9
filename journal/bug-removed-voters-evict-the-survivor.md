# Removed voters evicted the survivor of a recovery

**Found by** an independent test of the map's branches, with real processes. No release had this cause.

**Symptom.** The branch that a recovery discarded had removed or replaced its survivor. When the removed voters started before the recovered nodes, the survivor
exited as removed, or quarantined its metadata and joined them. Every node then answered 404 for a write of the recovered cluster.

**Cause.** Without a control leader, the survivor polls its seeds, and reports to the leader of a branch that lacks its recovery. That leader refused each gone caller.

**Fix.** A leader does not answer a gone caller whose map has more recoveries than its own. Neither side stops the other.

| Option | Verdict |
|---|---|
| The caller ignores a refusal from a host that its map lists as gone | The discarded branch may have moved its leader to a node that is a member of both. |
| The leader stops its group, or fetches the caller's map and exits | [A narrower attempt](bug-nodes-that-removed-the-survivor-miss-its-recovery.md) ended a healthy majority. |

**Cost.** If a whole cluster is restored to before a recovery and then removes a node that has that recovery, the node no longer exits when it returns.
It answers 503 once it has polled a control voter, and the operator must stop it.

**Test.** `TestDiscardedRemovalDoesNotStopTheSurvivor`. With real processes, the survivor kept its write in both variants.

## What remains

While each side has a control leader and lists the other as gone, neither asks the other for its map, so both serve. Removed voters that poll a recovered node,
as at their start, still exit. `TestKnownIssueBranchesThatRemovedEachOtherBothServe` shows it.

The same two maps arise if an operator recovers an isolated node by mistake, and then removes it on the majority. A leader that followed the gone caller would
end that majority and its writes.
