# A restored node passed its start-up check

**Found by** code review, as a stated limit, and then by an independent test of the core.

**Symptom.** One node was restored with its runtime directory while the other holder of 20 writes was down. It elected a leader
with the lagging voter, and all 20 were lost. Two restored nodes did the same beside an intact third.

| Cause | Fix | Cost |
|---|---|---|
| A copy of the marker matched a copy of the disk. | The marker names its inode number and the time of its write, which must be the file's change time within 100 ms. Any other marker starts the full check, and still exposes a disk that is behind it. | The first start after the upgrade needs both other voters, as does one after a `chown` or a relabelling of the marker. |
| The first confirmation ended the check, although another voter was about to answer with later entries. | A voter waits for the first probe of every voter to end, and then supports no log behind an entry that one has applied. | A silent voter delays a start by up to 3 s. |
| Without a stored lineage, the marker alone decided, so any copy from cluster version 1 passed. | Such a replica runs the full check. | While a cluster is at version 1, each restart needs both other voters. |
| The successor of a wiped voter had no map, so nothing exposed an obsolete membership. | A shard's check skips a wiped voter only once the successor has a map. | That check waits for the control group. |

The exact change time is no option: it is known only after the write, and a crash before a second write would invalidate the marker.

## What cannot be noticed

Voters A and B have a write, C lacks it, and A is absent. B's machine is returned to a memory image from before the write.
Compare a second history in which B was paused at the instant of the image, so that the write never happened, and A then failed.
B and C have the same memory, disks and messages in both. In the second they are an intact majority and must serve, so
they serve in the first too. Clocks do not help, since a pause advances them equally. `startupmodel.TestMemoryImageBesideAnAbsentVoterLosesAWrite`
prints the trace. A block-level image of a mounted runtime volume within one boot is the same case.

When A returns, the group [stops](bug-acknowledgement-beyond-the-leaders-log.md) if A knew that the write was committed.

The control group cannot wait for a successor's map, which only it can supply. So it can still continue in an obsolete membership
if one of those voters is restored, one is wiped and the third has missed every change since, while no node with a later map answers.
The successor then receives the obsolete map, the shards follow, and an acknowledged object gets 404: `TestKnownIssueClusterContinuesInAnObsoleteMembership`.
The three nodes have the same disks and messages after a power loss at the instant of the image that also cost one disk. That is the loss of a minority,
which must heal without an operator. To wait for `node skip` in both cases would break that promise for the far likelier one.

**Tests.** `multiraft.TestCopyOfAMarkerIsNotOriginal`, `TestRestoredVotersElectNoLeaderBehindAReachableVoter`,
`TestRestoredVoterElectsNoLeaderInAnObsoleteMembership` and `TestLineagesAreStoredFromClusterVersion2`, which had required the
unsafe start at version 1. `test/startupmodel` restores marker copies and memory images, and loses a write without either new rule.
