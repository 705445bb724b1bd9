# A later membership destroyed the history of restored voters

**Found by** an independent test of [the merge of a forked map](bug-forked-cluster-map.md).

**Symptom.** The voters of a shard were restored to before a move, and took writes while the later voters were off. When those returned, one history
was destroyed without a stop or a plan that named it. Sometimes the shard did not heal, and a restored voter kept another membership than its two peers.

## Causes

- A replica was destroyed for any membership of a high enough generation that lacked it, and for any message to a later replica ID. Neither shows that this
  membership continues its log. A snapshot replaced a state on the same assumption.
- A follower compared the digest in a leader's probe only if the leader was in its own membership. A restored voter that belonged to both memberships therefore
  appended the later leader's entries to its own log, at an equal term and index. It never saw the membership changes before that index, and refused all later ones.
- The digest of a new leader's empty entry was equal in both histories.
- A recovery ranked its membership above that of the survivor only, and considered only the members of the newest membership.

## Fix

From cluster version 3 on, a shard's replica exchanges its applied position with a peer before it accepts its removal, or a leader or candidate from outside
its membership. Both memberships stop as diverged, with their states and bodies, on any of this evidence:

| Evidence | Needs |
|---|---|
| The applied entries differ, or their indexes, terms and generations fit no single log | for the entries, a log that is not truncated |
| A quorum of the earlier membership confirms a read that lacks the later one | a leader in the earlier membership |
| No voter of the earlier membership has the change that follows it | an answer from each; the replica waits for silent ones until they are lost |

A recovery skips 65,536 terms, which marks the histories that it has discarded. Its plan includes the stopped replicas of both memberships, names those
that it discards, and ranks the survivor above all of them. The digest of an empty entry covers its predecessors, and every leader's probe is compared.

**Cost.** A removed replica is destroyed up to a second later. A voter that missed a move waits a round trip, or up to a second, before it follows a new member.
A restore of all former voters can stop a shard
even if they took no write.

| Option | Verdict |
|---|---|
| Join the two logs | Not tried. Both can have written one key. |
| Quarantine each replica whose log cannot be compared | Every node that returns after a long absence would keep its old shards. |
| Stop if a majority of the earlier voters lacks the change | One restored voter and one that lagged would stop a healthy shard. |
| A random ID in the first entry of each term, kept in snapshots | Built later, as the term history below. |

## Second fix: the term history

An independent test of the first fix found [a second cluster](bug-restored-voters-serve-as-a-second-cluster.md), and two bugs with one cause: a replica that joined by a
snapshot has no log before it, so the comparison depended on the former voters.

| Bug | Symptom | Cause |
|---|---|---|
| A voter that was not restored | Two of three voters were restored, took writes after `node skip`, and started one by one after the later voters. All 40 of their objects got 404, and `status` said `HEALED`. | The third voter had destroyed its replica in the move. `checkVotersForRestore` counted its empty answer as having the change. |
| A blocked rebuild, which the first fix introduced | A node returned after its replacement, while its former peers were off in maintenance. It kept its old replicas, so a rebuild onto it stalled. `status` named no cause. | `checkVotersForRestore` waited until those peers were lost, which a node in maintenance never is. |

**Fix.** From cluster version 3 on, a shard's replica keeps the term, index and CRC of the first entry with data in each of its last 512 terms. That entry already has a
random proposal ID, so the log is unchanged. The row is written with the applied index, and is part of a snapshot. Voters that restart write in a new term, so their
last record is missing from the other history, and both stop. A snapshot is compared in the same way.

A replica whose last record was equal at first waited for nobody, which [lost writes](bug-equal-term-records-lose-writes.md). It waits again, so the blocked rebuild
is open. `status` now names the awaited nodes, and `node skip` ends the wait.

**Cost.** One row of up to about 10 KB per replica, rewritten once per term and sent with each page of a snapshot. A replica with writes that a `node skip` gave up
now stops its shard when it returns, even after the log was truncated.

| Option | Verdict |
|---|---|
| Take an empty answer for no evidence | It is the usual answer after a move. One restored voter beside one that lagged would stop a healthy shard. |
| Treat a node in maintenance as lost | Unsafe. Nodes that are being restored are likely to be in maintenance. |
| Quarantine the old replica when a learner needs its node | The quarantined rows would have to keep their bodies, and be compared when a former peer returns. |

The script of the first bug passed in three of three runs.

## What remains

[Unproven entries](unproven-entries.md) have since replaced the waits, and keep these writes, except the last minute of a memory image.

Below cluster version 3, nothing is compared. From it on, the earlier history can still be destroyed in these cases:

- The later history includes a `cluster recover` of that shard. The restored voters then look like those that the recovery has discarded, which must not stop it.
  `TestKnownIssueEarlierRecoveryDiscardsTheWritesOfRestoredVoters` shows it.
- The restored voters have no leader, one voter of their membership is unrestored, wiped, lost or in a membership change, and their last record does not differ:
  - Their leader returned to a memory image and continued its term, for fewer entries than the later history had before its next record. No test shows this case.
  - Their last term is not after the one in which version 3 began, or over 512 terms with writes have followed. No test shows this case.
  - Their writes are logged but not applied, and either one holder is also in the later membership, or the wiped voter was part of their quorum.
    [Both cases](bug-equal-term-records-lose-writes.md#what-remains) have a test.

## Tests

`TestShardThatWasRestoredToBeforeAMoveKeepsTheSelectedHistory`, and in `multiraft`: `TestRestoredVotersKeepTheirWritesUntilARecovery`,
`TestOneRestoredVoterOfAnEarlierMembershipIsReplaced`, `TestAppendFromOutsideTheMembershipIsCompared`, `TestDigestOfAnEmptyEntryCoversTheLastData`.
They replace `restore_before_move_splits_shards.py`, which expected the objects of both histories.
`term_history_test.go` has the tests of the second fix.
