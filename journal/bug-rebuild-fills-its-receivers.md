# A rebuild filled its receivers while other nodes were empty

**Found by** a run on 90 machines with `pause-rebalance`, whose nodes were about 90% full.

**Symptom.** Three receivers filled their disks. 747 PUTs got 507, and 78 shards stayed at two copies beside two empty nodes, until the pause was ended.

| Cause | Fix |
|---|---|
| Remembered rates gave some nodes two or three shards. | [An idle node comes first.](rebuild-target-ranking.md) |
| The first plan had no reports, and later ones accepted any shard that just fitted. The next writes filled the node. | The probes before a plan fetch the reports. A target keeps 3% of its space, and that outranks speed. If no node can, the one with the most space left comes first. |
| Nothing counted the writes during a long rebuild. | The control leader measures by how much a target's other shards grow for each byte that it fetches. If that would leave it under 1.5%, the shard moves to a node that would keep 3%. |
| 72 of the 78 shards were the full nodes' own. They were settled, so only a move for balance could relieve them. | A node whose shards do not fit loses some even during the pause, until it has 3% free. These moves restore redundancy, and do not even out the load. |

**Options.** Preferring every node under 85% [undid the spreading](rebuild-on-90-machines.md#findings) earlier. 3% is a minute of writes on those machines at 6,000 PUT/s, which covers
the 30 s until planned moves start. The share refers to the space that other files leave, so it is 0.7 GiB there, and not 3% of the volume's 252.

**Cost.** If only the wiped node has that headroom, it receives all shards, which takes 24 times as long with 90 nodes. `pause-rebalance` no longer stops every move off a full node.

**Tests.** `placement.TestRebuildFillsNoReceiverWhileTheWipedNodeHasSpace` models 90 nodes with writes. Before the fix, a receiver was full after 2 s at 95.9%, and after 91 s of a slow rebuild at 92%.
Also `TestFullNodesLoseShardsWhileRebalancingIsPaused`, `scenarios.TestRebuildLeavesHeadroomOnItsReceivers` and `TestShardsLeaveAFullNodeWhileRebalancingIsPaused`.
