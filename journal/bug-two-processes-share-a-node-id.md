# Two processes acted as one voter

**Found by** an independent test of the operator's procedures.

**Symptom.** A node was moved by copying its data directory, and the old machine then started its server again. Both ran, and
`status` said HEALED. The old process later elected leaders with a lagging voter, and acknowledged objects were lost.

**Cause.** Peers identified a voter by its node ID alone. The start-up check protects against forgotten state, but each copy
passed it in turn, and the first stayed a voter after the second had started.

**Fix.** Each start draws a process ID and syncs a higher epoch. Both travel in the handshake.

| Rule | Reason |
|---|---|
| A peer admits one process of a node ID, its holder, and replaces it only with a higher epoch. It then closes the old connections. | The check of a copy needs answers from every majority, so the old process is in none afterwards. |
| The record is durable before the peer answers a probe, and only such a record outlasts its holder. | The copies need not run at the same time as the peer. A peer that shares no group may have met the outdated copy first. |
| A process at another address is refused while the holder answers. It exits with status 3 and keeps its data. | The running node should win, and a service manager must not retry. |
| A refused directory stays refused until its file `duplicate` is deleted. | It would otherwise take over by booting first. |
| If the holder is unreachable, an older copy takes a higher epoch, and its replicas count as rolled back. | This is the restore of a backup on another machine. |
| A leader confirms reads itself until a voter with a new lineage has answered a heartbeat. | A gateway that has met only the old process would count its term. |

`status` names both addresses for five minutes. Records are enforced from cluster version 3, because an earlier release sends no epoch.

An independent test broke the first version twice. A snapshot of a running node has that node's epoch, so it passed as a successor
and evicted it. And old copies of two nodes that booted first counted as intact for each other, and lost writes.

**Cost.** A node at a new address waits until each peer has failed to reach the old one. One metadata sync at each start, and one on each peer that shares a group with the node. Neither was timed.

**Tests.** `TestSnapshotOfARunningNodeDoesNotReplaceIt`, `TestOutdatedCopiesOfTwoNodesElectNoLeader`,
`TestOldCopyOfAMovedNodeIsRefused`, `TestReplacedProcessElectsNoLeaderAfterItsPeerRestarts`,
`transport.TestSuccessorEndsTheCallsOfThePreviousHolder`, `multiraft.TestLeaderConfirmsItsOwnReadsAfterAVoterChangesItsLineage`
and `startupmodel.TestOnlyOneCopyOfAVoterIsInAMajority`.
