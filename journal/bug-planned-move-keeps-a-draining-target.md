# Nothing took a planned move off a slow target

**Found by** a reading of the planner.

**Symptom.** A drain is the remedy for a slow node, but the planned moves to that node first had to finish at its speed.

**Cause.** A planned move changed only if its target was down or its reason had ended.

**Fix.** A move that swaps a voter for a draining node is reverted while all its sources are up.

There is still no automatic change for speed. The shard keeps all its copies meanwhile, and the move now
[ends under load](bug-completeness-never-holds-under-load.md).

**Test.** `placement.TestDrainRevertsThePlannedMovesToItsNode`.
