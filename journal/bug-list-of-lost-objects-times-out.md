# The list of lost objects waited for each shard

**Found by** an independent test of the operator's tools. `object damaged --lost` took 100 s for 47 shards with a few lost chunks each. At about 850 shards
it would exceed its timeout of 30 minutes and print nothing.

**Cause.** `Inspect` waited 0.7 s for a few missing bodies, in case they were in flight. The command asks one replica after another.

**Fix.** It waits only if one of them is in its grace period. The same list takes 1.2 s. A body that is being fetched after its grace period now counts as missing,
as it already did in a larger backlog. `verify` still waits, because its pages have no such index for a body that it finds absent.

**Test.** `TestListOfLostChunksDoesNotWaitForTheirBodies`, on the simulated clock.
