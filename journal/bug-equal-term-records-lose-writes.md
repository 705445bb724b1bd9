# Equal term records ended the wait of restored voters

**Found by** an independent test of [the term history](bug-restore-before-a-move-splits-a-shard.md#second-fix-the-term-history), which introduced it. No release had it.

**Symptom.** Three voters were restored to before a move, acknowledged one PUT and were killed. They then started one by one after the later voters.
All three replicas were destroyed, the object got 404, and `status` said `HEALED`, in four of four runs.

**Cause.** A replica whose last record was in the other history did not wait for its silent voters. The records cover only applied entries, and entries are
applied without a sync, so the PUT was only in the logs. A leader that returns to a memory image also writes without a new record.

**Fix.** Records are only evidence of a difference. The replica waits for its silent voters whether or not they are equal.

| Option | Verdict |
|---|---|
| Wait only if the log has unapplied data in a later term | It misses the memory image. |
| Wait only if an entry with data follows the equal record | A voter that lagged is then destroyed, and its empty answer ends the wait of the two that have the write. |

**Cost.** A node that returns after its replacement can again block rebuilds onto it while its former peers are off in maintenance. `status` names them, and
`node skip` ends the wait. `former_peers_in_maintenance_block_rebuild.py` shows it in some runs.

**Tests.** `TestRestoredVotersKeepAWriteThatIsOnlyInTheirLogs`, `TestRestoredVoterWithEqualRecordsKeepsItsWrites` and `TestFormerVoterNamesTheAwaitedNodes`.
They replace `TestFormerVoterIsReplacedWhileItsPeersAreSilent`, which required the unsafe behavior. The script that showed the bug passed in three of three runs.

## With a wiped or lost voter

**Found by** the review of that fix. The term history did not introduce it.

**Symptom and cause.** The wait does not apply if a voter of the restored membership is lost, or answers without a replica. Nodes that stay off for `replace-after` are
lost in the later map, so the same PUT still got 404 in two of two runs.

**Fix.** A replica also sends the records of its unapplied entries. If the later history lacks one, the replica asks its voters for that entry before it accepts its removal.
Both histories stop if a quorum has it: in one history, a quorum has replaced it before the next membership change. The replica waits for silent voters that could
complete the quorum, including lost ones. Stopping on the missing record alone was rejected, because the uncommitted entry of a crashed leader looks the same.

**Cost.** A leader that crashed with the uncommitted first write of its term, and returns after its replacement, keeps that replica while a former peer is silent.
`status` names the peer, and `node skip` or `node remove` ends the wait.

**Tests.** `TestUnappliedWriteOfRestoredVotersOutlastsAWipedOrLostVoter` and `TestFormerVoterWithAnUncommittedEntryWaitsOnlyForAPossibleQuorum`. The PUT was kept in two of two runs.
`TestFormerVoterWithAnUncommittedEntryDoesNotWaitForARemovedNode`, `TestVoterThatAppliedARecordCountsTowardItsQuorum` and `TestPendingRecordsEndAtAMembershipChange`
each fail without one condition of the fix.

## What remains

The waits are gone, and both writes below are now [kept as unproven entries](unproven-entries.md).

An independent test of that fix found two cases that it misses. In both, three restored voters acknowledge one PUT and are killed before they have durably applied it,
and one is wiped. They start one by one after the later voters. The object gets 404, nothing stops, and `status` says `HEALED`. The code before that fix lost it too.

### A voter of both memberships

**Symptom and cause.** A replica asks its voters for the entry only before its removal. One that is also in the later membership follows the later leader, which
overwrites the entry. The other holder then finds no quorum, and is destroyed. The PUT was lost in five of five runs.
`TestKnownIssueVoterOfBothMembershipsDiscardsAnUnappliedWrite` shows it.

| Option | Verdict |
|---|---|
| Ask the voters before following a new member too | Tried, by dropping `isExcludedBy` from the condition. It kept the PUT, but caused an outage without any restore. A leader was cut off with an uncommitted first write, missed a move, and returned while one peer was down. It waited for that peer, and the shard had no leader with two of three voters up. `TestVoterWithAnUncommittedEntryThatMissedAMoveDoesNotWaitForACrashedPeer` fails with it. |
| Wait only for silent voters that the later membership lacks | Not tried. A voter that missed a move would not catch up while a drained node is off, which is a usual state after a drain. |
| Ask, but do not wait | Not tried. The other holder is still off when the entry is overwritten. |

### A wiped voter that was part of the quorum

**Symptom and cause.** The third voter was down during the PUT, so the wipe leaves one copy of the entry. A voter without a replica counts as lacking it, so that
copy is destroyed. The PUT was lost in four of four runs. `TestKnownIssueWipedVoterOfItsQuorumDiscardsAnUnappliedWrite` shows it.

**Why the replicas cannot tell.** Voter A has the entry, B has the earlier membership without the entry, and C is empty. A single history leads to the same state:

1. A leads, logs the entry without sending it, and crashes. The disk of B is copied.
2. B and C elect a leader and commit the move. C is wiped.
3. B alone is restored from its copy, and A returns.

Here nobody acknowledged the entry, and the shard must keep serving: one restored voter is a tolerated fault. The two cases differ only in whether C had logged the
entry, which the wipe has erased. Counting an empty voter as a holder would be worse still. Every moved voter is empty, so a crashed leader that returns after its
replacement would stop a healthy shard. `TestFormerVoterWithAnUncommittedEntryWaitsOnlyForAPossibleQuorum` forbids that.
