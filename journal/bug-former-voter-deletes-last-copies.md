# A former voter deleted the last copies

**Found by** an independent test of the operator's tools. Commit 1d27b62 has the bug too.

**Symptom.** A node was down until its replica was rebuilt elsewhere. All three voters then lost their bodies. The operator started the former voter, as the procedure
for lost objects says. No voter asked it, and it deleted its bodies within seconds, in three of three runs.

**Cause.** `isHeldElsewhere` took a placement that had settled at some time for a shard that is complete now. Backfill asked only the shard's members and hosts.

**Fix.** Before each page of deletions, a voter must report that it has every body. For chunks that no peer has, backfill asks every running storage node, and adds
the holders to its sources. Both use existing messages, so they need no cluster version.

| Option | Verdict |
|---|---|
| Ask the voters for each body before deleting it | A former voter has no references, so it cannot tell a lost body from a collected one. |
| Add every node to the sources of every batch | A batch asks its sources in turn, which would delay the report of a loss on a large cluster. |

**Cost.** One report per 1,024 deleted bodies. A former replica keeps its space while its shard has no leader or a lost chunk. Each page of lost chunks costs one small call
per storage node in each pass.

**Tests.** `TestLostBodiesAreFetchedFromAFormerVoter`, `TestFormerVoterKeepsItsBodiesWhileNoVoterIsComplete`. Both fail without either half of the fix.

## Unread rot

A review of the known issues took up what that fix left. A rotted body counts until it is read, so a voter with unread damage was complete, and permitted the deletion
of the only intact copy. Rehashing had been rejected because it was unpaced, and would keep a node's space for two days per 200 TB at 1 GB/s.

Each place that deletes a copy in favor of another was examined:

| Deleted | Evidence before | Now |
|---|---|---|
| The bodies of a moved shard, also quarantined ones | a complete voter | That voter rehashes each page first. |
| A parent's bodies, which a child on other nodes refers to | a complete voter of the child | The same, for each such descendant. |
| A moved fragment | the successor's index | The successor rehashes it. One rotted fragment sufficed to lose redundancy here. |
| A parent's link, with the child on the same node | the child is complete | Unchanged: the child has the same bytes, or a copy that it fetched because the parent had none. |
| The copies of a coded chunk, and a recoded stripe | every new fragment was read back | Unchanged. |
| The bodies of an abandoned child | none | Unchanged: they are links or additional copies, which no replica looks for. |

| Option | Verdict |
|---|---|
| Skip the rehash after a planned move, whose target has just hashed what it fetched | It hashed the bytes in memory, and a move can last for hours. It would also need a durable record of how each replica ended. |
| Rehash on all three voters | Three times the reads. One intact copy prevents the loss, and the scrub finds the others. |
| A new peer method | It would leave a held upgrade with the bug. The method of `verify` rehashes a page in every release. From version 5 on, it also takes the IDs and is paced. |

A voter that finds damage becomes incomplete, and its backfill reaches the former voter. If only one voter has rotted, the next one confirms the body.

**Cost.** One more read of every moved byte, on one voter, behind the pacer. Eight shards are deleted at once, so several voters read, and a shard's space returns one
read of it after its move. A drain of fragments ends that much later. The scan that makes a rebuilt parent complete does not wait for such reads, and leaves those bodies to the periodic one.

**Tests.** `test/scenarios/unread_rot_test.go` has one scenario for each of the first three rows. Each loses an object without its rule (`test/guards`).
