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
If its log is too old to compare and the other voters of its membership are silent, it waits for one of them. A restore of all former voters can stop a shard
even if they took no write.

| Option | Verdict |
|---|---|
| Join the two logs | Not tried. Both can have written one key. |
| Quarantine each replica whose log cannot be compared | Every node that returns after a long absence would keep its old shards. |
| Stop if a majority of the earlier voters lacks the change | One restored voter and one that lagged would stop a healthy shard. |
| A random ID in the first entry of each term, kept in snapshots | It would close what remains, but changes the log and the snapshot. Not tried. |

## What remains

An independent test of this fix found [a second cluster](bug-restored-voters-serve-as-a-second-cluster.md), the voter that was not restored and the blocked rebuild.

Below cluster version 3, nothing is compared. From it on, the earlier history is still destroyed in two cases:

- The later log begins after the restore and has the higher term, the restored voters have no leader when they meet it, and one voter of their membership was not
  restored, or is wiped, lost or has a pending membership change. A replica that joined by a snapshot has no log before it, so an ordinary move suffices.
  `TestKnownIssueRestoredVoterWithoutItsPeersIsDestroyed` shows the wiped voter.
- The later history includes a `cluster recover` of that shard. No test shows this case.

### A voter that was not restored

Two of three voters are restored, take writes after `node skip`, stop, and start one by one after the later voters. All 40 of their objects get 404, and `status` says `HEALED`.
The third voter destroyed its replica in the move, so it answers without a history. `checkVotersForRestore` counts that as having the change, although the second is still silent.
`restored_voters_lose_writes_after_a_move.py` shows it. The commit before the fix loses all 40 too (one run).

**Design, not built.** An answer without a history is no evidence, so the replica would wait for the other voters. But it is also the usual answer after an ordinary move, and
one restored voter beside one that lagged would stop a healthy shard. The random ID of each term, in the table above, tells these apart without asking any former voter.

### A blocked rebuild

A node returns after its replacement, while its two former peers are drained and off in maintenance. Nothing is restored. `checkVotersForRestore` waits for those peers until they
are lost, which a node in maintenance never is. The node keeps its old replicas, so no learner can be created on it, and a rebuild that needs it stalls until a peer starts.
`former_peers_in_maintenance_block_rebuild.py` shows it in some runs. By the code, the others compare while the node's map still lists the node itself as lost.
The fix introduced this: the commit before it has no such wait, and healed in four of four runs.

| Option | Verdict |
|---|---|
| Treat a node in maintenance as lost | Unsafe. Nodes that are being restored are likely to be in maintenance, and their shard would lose its writes without a stop. |
| Report the awaited nodes in `status`, as the start-up check does | Not built. It gives the operator a next step, but does not end the stall. |
| Quarantine the old replica when a learner needs its node | Not built. The rebuild would go on, but the quarantined rows must keep their bodies and be compared when a former peer returns. |
| The random ID of each term | Not built. It removes the wait. |

## Tests

`TestShardThatWasRestoredToBeforeAMoveKeepsTheSelectedHistory`, and in `multiraft`: `TestRestoredVotersKeepTheirWritesUntilARecovery`,
`TestOneRestoredVoterOfAnEarlierMembershipIsReplaced`, `TestAppendFromOutsideTheMembershipIsCompared`, `TestDigestOfAnEmptyEntryCoversTheLastData`.
They replace `restore_before_move_splits_shards.py`, which expected the objects of both histories.
