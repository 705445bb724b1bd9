# Removed voters made the recovered nodes answer 503

**Found by** an independent test of the core. The recovered control group had no leader, and two voters that the recovery had removed ran for 15 s.
Every recovered node refused all S3 requests until its control group had a leader again. No release had the bug.

**Cause.** A node without a leader asks seeds and members for their maps. The removed voters had elected a leader, so they answered as
connected, with a map of another branch. The node concluded that the control group was on that branch.

**Fix.** An answer that lacks one of this node's recoveries proves a fork only if it comes from a node that has a control replica and is not gone.
Any other connected node's leader still gets the report that stops its group.

| Option | Why not |
|---|---|
| Ignore only gone nodes | A gateway that missed the recovery follows the removed voters, and gives the same answer. |
| Ignore every answer with fewer recoveries | Control voters that were restored to before the recovery may have revoked a key since. |
| Report no connection after seeing a later recovery | The removed voters need not have seen it. |

**Cost.** After a restore to before a recovery, a node with the recovered map serves until it reaches a restored control node that its map does not
list as gone, not just any node that follows one. It polls the voters of its own map every 2 s, and other members at random.

**Test.** `scenarios.TestRecoveredNodesWithoutALeaderServeDespiteRemovedVoters`, with and without such a gateway.
