# Erasing a deleted version's name and keys

## Problem

After a delete, a version's name, metadata and chunk keys stayed in a node's files for an unbounded time. The aim was a bound of one day, and a command that confirms it.
`DB.Compact` alone was the first guess. It would let a command report an erasure while most of these places still have the name, which is worse than no command.

| Place | Why it stays | What removes it |
|---|---|---|
| Garbage, chunk and completion rows | Up to 120 epochs, for running downloads and repeated completions | The command waits for the last garbage row that existed at its start. It skips the completions of stored versions, or any multipart upload would cost it two hours. |
| Cursors of the usage counts | A deletion can end the count of a shard, and a deleted bucket's count was never continued. Both kept a name forever. | The next epoch clears the first, and the planner finishes the second. |
| The Raft log | Truncation is by weight. An idle shard adds an entry a minute, so 8,192 entries last over five days. | Truncation through a marked index |
| An abandoned snapshot transfer | Only the next transfer or a restart deleted its file. | A pass discards it after five minutes without a page. |
| Tables | A tombstone has the name too. `DB.Compact` may move a table to the last level without rewriting it, and never rewrites one that is there. An open snapshot pins older rows, and a virtual table keeps the excised ones. | See below. |
| Replaced tables | An open iterator keeps them. | Waiting for their deletion |
| Recycled write-ahead logs | Up to seven are kept, and a reuse leaves the old tail. | The file system refuses reuse for two flushes, and the old files are deleted. |
| Manifests | They have the first and last key of every table. | See below. |
| Undelivered events, hidden versions, quarantine files and unproven entries | They are kept on purpose. | The command names them, and does not confirm. |

## Tables

The pass takes a sequence number, and waits for older snapshots and for the compactions that may have seen them. A table is then stale if it has an older row,
unless a compaction has since written it to the last level. The pass compacts ranges until no table is stale, so its result rests on that check and not on what `Compact` promises.

| Option | Verdict |
|---|---|
| Skip tables without tombstones or pinned keys, by their properties | Not built. Hashed keys spread deletions over all tables, and the proof would rest on three more counters. |
| One `Compact` of everything | It needs space for a second copy, and cannot be paced. |
| Force a rewrite with a tombstone at the table's first key | That key may be the deleted name, and any new snapshot pins the tombstone. |
| A tombstone just after a live key of the table, or on both sides of a table without one | Chosen |

A range deletion during the pass may be split at the bound of an old table, which is a name. Only the removal or replacement of a replica deletes a range with names, and the command starts again after either.
A snapshot can also bring deleted rows back, from a node that has yet to finish. So the command needs two rounds of answers, the second after the first has ended.

## Manifests

Pebble copies its options and has no call that rotates the manifest. It rotates when the file exceeds `MaxManifestFileSize` and has more edits than there are tables.
A limit of one byte would rotate a small database at nearly every flush, also on a full volume. The limit is 1 MiB instead of 128, and the pass flushes a key of 64 KiB until the manifest changes.

## Schedule

Truncating through the applied index at once would give every follower that is a moment behind a snapshot. The periodic pass marks its indexes and truncates an hour later.
It waits for no row: whatever outlasts one pass is found by the next, and 2 + 8 + 1 hours leave 13 for the rewrite. One simulated hour costs a test 6 s, so the test of the periodic pass shortens the interval.

The truncation shortens the time in which a returning member reveals a rolled-back majority, which is outside the fault model. That check compares the digests of entries, which an idle shard
used to keep for five days, and now keeps for one to nine hours. With a pass every 8 s, 97 of 99 scenarios of restores, quarantines and full volumes passed, and one ran out of time.
In the last, a majority returns to memory images: 19 of 40 runs ended with a voter whose state differed, which `verify` reported, against none of 40 without passes.
Keeping the digests of erased entries would not suffice, because a leader without the entries sends a snapshot and no append. That was not built.

## Latency

Three nodes on tmpfs, 125 to 150 MiB of metadata each, 2,000 PUT/s, all erasing at once. Each row is one pair of runs, seconds 6 to 12, against the commit before.

| p50, with and without | Median p99 of a second | Worst p99 of a second |
|---|---|---|
| 1.9 and 2.0 ms | 12.0 and 8.7 ms | 17.2 and 9.7 ms |
| 1.8 and 1.9 ms | 4.8 and 5.6 ms | 9.1 and 7.3 ms |
| 1.8 and 1.8 ms | 5.0 and 3.5 ms | 10.8 and 4.2 ms |

A step is one unpaced compaction, so single seconds can exceed twice the usual p99. Smaller steps would need smaller tables. A pass that took over 100 s looked like a loop; its steps did advance,
but took 2 to 7 s each on an overloaded machine, and each pause is three times that.
