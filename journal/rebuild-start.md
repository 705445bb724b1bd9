# The first second of a rebuild

## Problem

The fourth promise check missed P4 mostly at low repair rates, where repair should cost least. Its per-second records showed
that PUT p50 rose four to five times in the second of the wipe, and was nearly normal two seconds later. A low rate makes the
rebuild spread, so nodes that lead shards install the snapshots. At the default rate only the wiped node does, which leads none.
Large clusters always spread.

## Method

Two sets of six four-core machines, 800 PUT/s and 1,000 GET/s of 48 KiB, 94,000 objects at the wipe and a cap of 20 MiB/s.
Each node receives about four snapshots of 400 KB. A probe in each node committed an unsynced key every 3 ms and logged the slow
commits. Variants ran in rotated order. The hosts withheld 0 to 53% of a machine's CPU time, so compare only within a round.

## Findings

- **Wrong guess: the node's failure is the cost.** With the kill, the deletion of its files and the restart six seconds apart, PUT p99
  was 31 to 49 ms in the second of the kill, 26 to 43 ms in that of the deletion, and 112 to 287 ms in that of the restart.
  It was 26 to 43 ms before.
- **Ingestion stopped all commits.** The table with the group's own rows always overlapped the memtable. Pebble then rotates its log twice
  while it holds the commit mutex, and with six memtables queued it waits for a flush. One commit waited 544 ms.
- **Everything started at once.** All 24 snapshots, their catch-up, their scans, a flush and a compaction fell within half a second.
  CPU use rose by a third in that second, and a trace showed goroutines waiting for the four processors.

## Options

The ratio is p99 during the whole rebuild over p99 before it, the higher of PUT's and GET's. One below 1 has a disturbed baseline.

| Round | Variant | PUT p99 in the first second, ms | Ratio | Longest commit on any node, ms |
|---|---|---|---|---|
| 1 | Before | 792, 156, 88, 242 | 3.3, 2.3, 2.3, 1.9 | 544, 54, 30, 140 |
| | **One separate row** (chosen); all later variants have it | 217, 104, 193, 115 | 2.6, 1.5, 1.8, 2.1 | 45, 26, 23, 20 |
| 2 | That alone | 116, 126, 164, 76 | 1.8, 2.2, 1.8, 0.7 | |
| | Eight processors on the four cores | 222, 129, 114, 99 | 2.5, 1.9, 1.4, 0.6 | |
| | One snapshot per sender at a time, 700 ms apart | 49, 45, 84, 51 | 1.6, 1.7, 1.7, 1.1 | |
| | Both | 64, 53, 129, 52 | 1.2, 1.5, 0.9, 1.2 | |
| 3 | Before, without the separate row | 268, 127, 139, 281, 250, 427 | 2.4, 2.2, 2.1, 1.8, 1.8, 0.2 | |
| | **A random delay of up to 3 s per shard** (chosen) | 85, 95, 67, 147, 89, 219 | 1.6, 2.8, 1.9, 1.4, 1.2, 1.6 | |

- **The separate row** is a key that no memtable holds. It is ingested with the state, and a batch or the next start turns it
  into the group's rows. A lagging follower's state may still overlap a memtable, and then takes the slow path.
- **The fixed gap** looked best, but its total grows with the shard count: 720 shards on three nodes would take four minutes to regain
  their third voter. The random delay needs no shared state and ends within 3 s at any count. Its cost is that a shard has two voters
  for that much longer. An idle node does not wait.
- **The gain over the whole rebuild is not shown.** In round 3 the ratios fell, but the baselines of the delayed runs were higher, and
  their absolute PUT p99 (54 to 129 ms, against 51 to 209) overlaps. The next four seconds became slower, since they now hold the work.
- More processors than cores showed no consistent gain, and were not kept.

## Checks of the result

The [fifth promise check](promise-check.md#fifth-check) missed P4 in three of twelve rebuilds at a low cap, by up to 2.26. The
fourth had missed it in four, by up to 3.72, on other machines.

Three full-size runs of `single-replica` had only 75 GB free, and the load adds 94 MiB/s. One healed in 78.5 s at a PUT p99 ratio of 1.23,
but its last 1,604 PUTs got 507. One ran at about 150 MiB/s while the host withheld up to three cores, and stopped with 12,667 bodies
missing when the volume reached its reserve. The other was ended after 409 s without samples; the same cause is likely but was not observed.
