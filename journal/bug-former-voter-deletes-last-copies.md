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

**Limit.** A rotted body counts until it is read, as everywhere, so a voter with unread damage still permits the deletion. That loses a body only if it has rotted on every voter
since its last scrub, because the successor hashed what it fetched. Having a voter rehash each page first was designed and not built: it rereads all that a returning node holds,
outside the pacing of repair, and keeps that node's space for about two days per 200 TB at 1 GB/s.

**Tests.** `TestLostBodiesAreFetchedFromAFormerVoter`, `TestFormerVoterKeepsItsBodiesWhileNoVoterIsComplete`. Both fail without either half of the fix.
