# Nodes that had removed the survivor miss its recovery

**Found by** an independent test of the map's branches, with real processes. It is open, and release 1d27b62 has it too.

**Symptom.** A node was removed while it was down, and two new nodes became the control majority. After an outage, `cluster recover` continued from the removed node.
When the new nodes started before it, they served as a second cluster and returned an overwritten object.

**Cause.** Each side has a control leader. The survivor knows no address of the new nodes, and they never ask a gone node for its map.

**Attempt.** Each control voter fetched the maps of gone nodes, and followed one with more recoveries unless that listed the voter itself as gone. That ended the split in 3 of 3 simulations.
In 3 of 3 others, it ended a healthy majority: a removed node was recovered in isolation, the majority's new voter followed it, and the other voters then exited as removed.
`TestMajorityKeepsItsWritesAfterRemovingANodeThatRecoveredInIsolation` shows that. The maps do not say which side the operator keeps, so the attempt was dropped.
Answering 503 instead would let a removed node stop that majority too, and was not tried.

**Remedy.** Restart the other nodes while a recovered node in their `--join` list runs. They then take its map, and their own writes can be lost.

**Test.** `TestKnownIssueNodesThatRemovedTheSurvivorMissItsRecovery`.
