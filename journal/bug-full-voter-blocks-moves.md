# A voter without space blocked moves and rebuilds

**Found by** independent tests of storage and of the core.

**Symptoms.** The cluster stayed HEALING although other nodes had space.

| Trigger | Cause |
|---|---|
| Three nodes were added beside a full one. | Moves for balance started on the shards that it had to shed. They could not settle while it lacked bodies, and an unsettled shard got no second move. |
| A rebuild left a stopped target for one that was too small. | It never returned to an earlier target. |
| The metadata volume of a target was full. | Usage reports described only body disks. |

**Fix.** One rule replaces any voter of an unsettled group that lacks free space for its missing bodies, or metadata space. It counts no
space that another move would free, because two full nodes could wait for each other. The new target must have the space now, so it may be an earlier one.

Starting no move beside a full voter would not suffice: a node can fill up later, and a rebuild cannot wait.

**Cost.** These replacements ignore the limit of eight moves per node, whose slots the blocked moves hold. A full node can lose more shards than
it must, and gets them back by rebalancing.

**Tests.** `placement.TestFullVoterLeavesAShardThatIsAlreadyMoving`, `TestRebuildReturnsFromAFullTargetToAnEarlierOne`,
`TestRebuildLeavesATargetWithAFullMetadataVolume` and `TestDrainNeedsATargetWithMetadataSpace`.
`replica.TestMovesEndWithEnoughSpaceAndNeverShareAZone` runs the planner and the membership steps through random faults and writes. It found
that drafts of the fix omitted the control group and had two cycles, and passed 8,000 cases afterwards.
