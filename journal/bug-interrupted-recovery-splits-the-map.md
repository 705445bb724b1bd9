# An interrupted `cluster recover` split the cluster map

**Found by** an independent test of the operator's tools.

**Symptom.** After Ctrl-C or a crash just behind the forced membership of the control group, a repeated command found nothing to do.
Later changes were acknowledged and never reached the nodes: a revoked key worked, and overwrites destroyed versions.

**Cause.** Forcing the membership and raising the map's version were two steps. Between them the group had a leader, so it was in
no later plan, and it numbered new changes with versions that the nodes already had. Shards had the same order, and could keep a
placement without their only voter.

**Fix.** The step that gives a group a leader is now its last, and is atomic.

- `Host.ReplaceReplica` writes the control group's new replica, its final map and the removal of the lost nodes in one synced batch.
  The replica has a new ID and an empty log, so all others start from a snapshot. No log entry changes its meaning, and this works at
  every cluster version.
- A shard's placement is reset before its membership is forced or it is recreated.
- A repeated command may name nodes that the first attempt has removed.

**Cost.** The asked node and the chosen control node must run this release; the command refuses otherwise, before any change.

**Remaining.** If the control group is recreated without a survivor, and its new node stops before any other has the new map, a repeated
command lists that node only as absent. It must be started first or wiped, like any node that may lead a group.

**Tests.** `TestInterruptedRecoveryCanBeRepeated` cancels the command after each of five steps, with and without a power loss on all nodes.
The original script interrupts at the log line of the forced membership, which only shards write now. A copy that interrupts at
`recovered the control group` passed four of four runs at 349032a: two with Ctrl-C, and two with a crash of the asked node. After the repeated command
the cluster healed, all six nodes refused the revoked key and the anonymous read, and an overwrite kept both versions.
