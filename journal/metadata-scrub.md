# Metadata scrub

## Problem

Only bodies were scrubbed. With one inverted byte in a table file, `verify`, `wait-healed` and `ok-to-stop` passed, and
the damage appeared when a rebuild needed that replica. Nothing compared replicas, so a fault of apply or of memory
would never have been found.

## Files

A pass opens each live table with a reader that has no block cache, after evicting it from the page cache, and checks
every block. An iterator would have answered from the cache, and reads no filter block. The pass first flushes the
memtables, which makes the earlier write-ahead logs obsolete, so it needs no log parser. A test inverts each byte of two
tables and a manifest in turn, and each is found.

## Comparing replicas

| Option | Result |
|---|---|
| A digest that apply maintains | Not built. It needs the old value at each write, and describes what was written, not what is stored. |
| One digest of a whole shard | Not built. At the scrub's pace it holds a Pebble snapshot for half an hour, and a restart loses the work. |
| One digest per page of 4 MiB | Chosen. A snapshot lives for milliseconds, and a key is enough to resume. |

For each page the leader commits a checkpoint entry. Apply only ends its batch there and takes a snapshot. Another
goroutine hashes it when the leader asks.

Two simple rules for discarding a replica are unsafe, and each has a test:

- **A majority on one page.** If a follower is wrong on page 1 and the leader on page 5, the rebuilt follower copies the
  leader, and the two outvote the only correct replica. So a suspect compares all pages, and needs one majority for all.
- **Counting every voter.** If two voters differ and the third is rebuilt, it repeats whichever leads. So a voter that
  installed a snapshot after the mismatch does not count. The price is that such a mismatch needs an operator.

A wrong leader that is copied before any comparison still forms a wrong majority.

## Cost

`go test ./internal/scrub -run - -bench Pass -cpu 1`, on one core of a shared AMD EPYC, with synthetic rows of 110 bytes:

| Pass | MB/s in three runs | Share of a core at 1 MiB/s |
|---|---|---|
| Digests | 246, 290, 292 | 0.43% |
| Files | 502, 521, 550 | 0.21% |

The pace is in bytes, so the sum of about 0.7% does not depend on the number of references. A leader pays for the bytes
of all voters. With 50 million references per node, the 8 GiB of files take 2.3 hours, and an assumed 330 bytes of state
per reference take 4.4 hours. Neither pass was run at that size.

## Reported damage

A bad body left the index in an unsynced batch, so a crash just after `verify` restored its row. The finder now syncs
before it returns. A mismatch is synced at the suspect before the comparison returns.

A node restarts when it meets a damaged file, which can lose its answer to `verify`, and a retry then finds a clean
database. The first version stored the answer under a request ID. That missed damage which another read met first. Now
each salvage leaves a unique row, and `verify` compares it with the row at its start.

## Failed log syncs

Pebble panics if the sync of a log rotation fails, and at any write after another failed sync. That ended all nodes of
a simulation, so the schedule was skipped. The node now exits in the file system wrapper, before Pebble sees the error.
All 114 schedules with this fault among seeds 1 to 699 were then checked, and passed.
