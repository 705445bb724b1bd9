# `status` did not name what had stalled

**Found by** a review of each state in which healing or a move can wait.

**Symptom.** `status` named a backfill whose last pass had failed, and a drain beside a node in maintenance. It gave no cause, or a wrong one, for these:

| State | It said | It says |
|---|---|---|
| Every snapshot to a member fails | nothing; the error was a debug line | `snapshot_failing`, with the error |
| A move waits for a voter, a link, a snapshot or bodies | "healed", with a running move | `move_stalled`, with that node and what it lacks |
| A drain starts no move | nothing, or it blamed any node in maintenance | `drain_waits`: a voter that is down, a rebuild, or each node's obstacle |
| A lost voter has no target | "add a node" | each node's obstacle, and how to give up a zone |
| Only a draining node can rebuild | "No rebuild can start" | when it starts |

`wait-healed` also succeeded under load without saying that copies of later writes were missing. It now prints their number, and its help says that it reads no body.

**Fix.** A leader notes when its move last advanced: a membership step, a delivered page or a shorter backlog of an incomplete member. Its report says if that was over a minute ago, and
the observer finds the cause in the members' reports. A target whose node fetches, scans or hashes is not stalled, since a shard may wait behind the node's others.

A timer in the observer was rejected, because each `status` is a single round, from any node. Naming every wait at once would warn in each ordinary move.

**Limits.** The minute starts again with a new leader, and needs cluster version 5. The obstacles are the observer's result of the planner, without the control leader's limits on small metadata volumes.

**Tests.** `health.TestStalledMoveIsNamedWithItsCause`, `TestWaitingDrainAndRebuildAreNamedWithTheirCause`, `TestBacklogOfAHealedShardCountsAsNewer`,
`scenarios.TestMoveThatWaitsForAVoterIsNamedAfterAMinute` and `TestFailingSnapshotIsNamedWithItsError`.

Lost chunks also had the advice to write them off while a former voter was down. It now names the absent storage nodes (`health.TestLossNamesAnAbsentNodeThatMayBeAFormerVoter`).
The health is still LOST then, because nothing records which nodes were voters.
