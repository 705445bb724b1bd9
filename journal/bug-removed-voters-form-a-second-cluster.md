# Voters that a recovery had removed formed a second cluster

**Found by** an independent test of [the fix that lets the control leader order branches](bug-clocks-order-map-branches.md). No release had this cause.

**Symptom.** Two removed voters returned while the recovered control group had no leader. They acknowledged PUTs, and those objects got 404 in the recovered cluster.

**Cause.** They saw the recovered map on a peer, asked its leader once, and forgot it. They then elected their own control leader, so they polled no other node.

**Fix.** A node keeps a peer's map of another branch with more recoveries in memory. Until a recovery changes its own map, it answers S3 requests with 503, and asks the
leader of that branch every two seconds. A leader of its own branch does not end that.

**Cost.** Nodes that were restored to before a recovery also answer 503, from when they see its map until `cluster recover` has merged the branches. Before, they went on serving.
The voter of that recovery could prove the restore to them. That was not tried.

**Test.** `TestRemovedVotersRefuseWritesWhileTheRecoveredGroupHasNoLeader`.

## Removed voters stopped recovered shards

**Symptom.** Removed voters returned while the other voters of the recovered shards were down. Some of those shards stopped as diverged, and needed another recovery.

**Cause.** A recovery was recognized by the distance between two applied terms. The survivor admitted the removed voters' messages, and its answers gave them its term.
Once they had elected a leader above it, the two histories looked like a divergence.

**Fix.** A replica stores the term of its last recovery in its [term history](bug-restore-before-a-move-splits-a-shard.md#second-fix-the-term-history), and that term is compared.
A recovered replica admits no leader or candidate of the discarded history. Ignoring the nodes that the map has removed was rejected, because it could hide the writes of a restored branch.

**Cost.** One call for each message of such a sender, one at a time, until its replica is destroyed.

**Test.** `TestRemovedVotersWithALaterTermDoNotStopTheRecoveredGroup`. The script that showed the bug in two of two runs passed in six of six, with frozen and with restarted voters.

## What remains

Only a node that has fetched the later map refuses. [Three gaps](bug-removed-voters-acknowledge-changes.md) were closed later.

| Open bug | Cause | Why it stays |
|---|---|---|
| A gateway with a discarded map change answers 503 until the recovered group has a leader. | Only that leader can tell a discarded change from one after a restore. | [No safe fix exists](#why-the-gateway-must-refuse). |

## Why the gateway must refuse

The gateway has a map with a change C. A peer shows it a recovered map without C, and no control leader answers. Two histories lead to that:

1. The recovery came after C and gave it up. The gateway's map is obsolete, and may hold a key that was revoked since.
2. The voters were restored to before the recovery, and then committed C, for example a revocation that the gateway has confirmed. The peer's map is obsolete.

The gateway missed the recovery in both, so it has no record of it, and both maps can be the same in either history except for times of different clocks.
Whichever map it serves, it accepts a revoked key in one history. If it installs the peer's, it may also destroy the last running copy of C.
A single control replica proves no more than another peer, because the restored voters can be the other two. Serving only what both maps permit
would need a second authorization path, and bucket IDs and placements can differ too. The 503 ends when a leader answers.
