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

The earlier history is still destroyed in two cases:

- The later log is truncated past the restore and has the higher term, the restored voters have no leader when they meet it, and one of them is wiped, lost or
  has a pending membership change. `TestKnownIssueRestoredVoterWithoutItsPeersIsDestroyed` shows it.
- The later history includes a `cluster recover` of that shard.

## Tests

`TestShardThatWasRestoredToBeforeAMoveKeepsTheSelectedHistory`, and in `multiraft`: `TestRestoredVotersKeepTheirWritesUntilARecovery`,
`TestOneRestoredVoterOfAnEarlierMembershipIsReplaced`, `TestAppendFromOutsideTheMembershipIsCompared`, `TestDigestOfAnEmptyEntryCoversTheLastData`.
They replace `restore_before_move_splits_shards.py`, which expected the objects of both histories.
