# Space reclamation

**Problem.** All shards share the segments, so deletes and shard moves leave scattered garbage.

| Option | Gain | Cost |
|---|---|---|
| Compaction (not built) | No holes | Rewrites 23 bytes per byte freed when one of a node's 24 shards moves |
| Recycled segments (not built) | An earlier probe on 1- to 4-core machines synced 160 KiB over written blocks in 0.26-0.48 ms, against 1.0-1.8 ms preallocated | Needs empty segments, hence compaction; a racing read could return another object's bytes; a growing store has nothing to recycle |
| **Hole punching** (chosen) | No data moves, and a location is never reused | Each sync converts extents; punches compete with writes |

Recycling was not measured against this store, so its end-to-end gain is unknown.

**Cost of deletes.** With the probe of commit 37264a5 (see segment-io.md for the noisy setup), six saturated stores wrote 665, 646 and 762 MiB/s while deleting half of their bodies at once, against 861, 1,253 and 840 without deletes. These deletes all hit open segments, where a punch contends with the writer for the inode. Deferring punches in open segments is untried.

**Ordering.** A delete swaps the index row for a garbage row in one batch. Reclamation syncs the metadata, punches, syncs the file, and only then drops the garbage rows. Without the first sync a crash restores index rows that name holes; without the second it leaks space.

**Pacing.** A round is at most 256 punches or 256 MiB, followed by a pause of four times its duration (0.1 to 1 s), or 10 ms when a disk is full.

**Wrong guess.** A full disk was expected to hold its capacity less the reserve at once. A test found 9% of a 32 MiB volume in the preallocated tails of segments awaiting their footers. Sealing returns that space within one pause.

## Growth under overwrites

In soaks of 30 minutes, bodies grew by about 8 MiB a minute. That is about one 4 KiB header per write, and headers stay until their
segment is empty, so the growth should end once the first segments die. In a soak of 65 minutes and 1,033,500 operations, none failed
or wrong, a node's bodies took 1,554 MiB at minute 28 and 1,546 at minute 56. They rose to 1,742 in the last minutes, while rebuild
benchmarks used the same disk; that rise was not investigated. Metadata still grew by 0.4 MiB a minute, and RSS from 415 to 436 MiB.

That soak ended just as the results of calls reached their retention of up to 64 minutes. A soak of eight simulated hours then sent one request
a second for 50 keys to three nodes, and sampled one node every 30 minutes. Its shard had 2,176 rows after 30 minutes, 3,458 after 60 and never over 3,511.
Its metadata files took 0.51 to 0.67 MB, and its bodies 4 to 6 segments. From minute 60 on, the heap of all three nodes with their disks stayed at 20.1 to 22.8 MB.
The soak on real processes was not repeated. `TestMetadataStopsGrowingUnderOverwrites` checks the rows.
