# A draining node was no rebuild target

**Found by** an independent test of the core.

**Symptom.** Of four nodes, one was draining and its replacement died. The shards that had moved kept two copies.

**Cause.** A draining node was a target only if fewer than three others remained, and a lost node counted as remaining.

**Fix.** The count is gone: a draining node is the target whenever no other can be. That choice waits for a round of usage reports.

**Test.** `placement.TestDrainingNodeRebuildsIfNoOtherTargetIsUp`.
