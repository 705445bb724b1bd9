# The first nodes back in a wiped zone got far too many replicas

**Found by** a run with 90 nodes and 720 shards, and reproduced with the planner.

**Symptom.** The 30 nodes of one of three zones return empty, one at a time. A node's share is 24 replicas.

| Zone | Usual fill | Most replicas of a node, before | After |
|---|---|---|---|
| down | 10% | 84 | 29 |
| down | 50% | 48, which is all of its space | 29 |
| down | 80% | 30, likewise | 29 |
| lost | 80% | 50 assigned, with space for 30 | 30 |

The balance returned and the moves ended in each case.

**Cause.** Each return makes a predecessor gone, whose shards were spread over the zone's earlier nodes by their running transfers alone.
The [check of space](bug-first-node-of-a-zone-gets-every-shard.md) ended once half of a lost zone was back, so that half got all remaining shards.

**Fix.** In a zone with a node that is down, a rebuild prefers targets below 1/0.85 times the mean load, and then the least loaded.
While two or more are down, a target above that load waits for the usage reports, and must have space for the shard.

**Cost.** Such a rebuild uses fewer receivers, and can start a second later.
The first node back in a lost zone still takes shards up to 85% of its space, 203 at a usual fill of 10%, because each would otherwise keep two copies.

**Test.** `placement.TestNodesThatReturnFirstToAWipedZoneAreNotOverloaded`. The run with real nodes was not repeated.
