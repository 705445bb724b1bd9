# Repair on a shared disk

**Problem.** By default the log and the bodies share a disk, and the [disk scheduler](disk-scheduler.md) sees only the bodies.
One run on an overloaded machine had a GET p99 ratio of 3.33, against 1.78 for f128536.

**Method.** `kavrel-bench heal --scenario single-replica --objects 50000`, with one generator for all builds. Each series had its own idle 32-core
virtual machine. They settled for 5, 3 and 15 s. The table has every run; no request failed and no answer was wrong. † marks a slow disk, described below.

| Series | Build | Healed, s | PUT p50 ratio | PUT p99 before, ms | During, ms | GET p99 ratio |
|---|---|---|---|---|---|---|
| 1 | f128536 | 53.8†, 10.5, 10.7 | 1.23, 1.24, 1.17 | 4.6, 5.4, 4.7 | 17.5, 7.4, 6.4 | 3.02, 1.30, 1.33 |
| 1 | Before this change | 5.8, 9.9†, 6.0 | 1.39, 1.95, 1.45 | 4.9, 5.1, 5.4 | 7.8, 43.8, 12.2 | 1.53, 4.72, 2.11 |
| 1 | Pieces of 256 KiB, four per sync, one at a time | 20.4† | 2.28 | 4.8 | 22.2 | 4.03 |
| 1 | The same with writes of 512 KiB | 7.1 | 1.24 | 5.0 | 6.3 | 1.33 |
| 1 | Writes of 512 KiB, two per sync | 9.5 | 1.32 | 5.8 | 7.1 | 1.28 |
| 2 | No background write during a client's sync | 6.8, 5.9, 14.4† | 1.27, 1.24, 2.42 | 23.6†, 5.0, 317† | 8.4, 7.6, 74.2 | 0.38, 1.95, 0.62 |
| 2 | That, and pieces of 0.5 ms | 6.4, 13.4†, 6.3 | 1.12, 1.71, 1.15 | 5.9, 171†, 5.4 | 7.6, 80.3, 9.4 | 1.43, 0.79, 1.82 |
| 2 | Pieces without the minimum of 1 ms | 7.9†, 9.3, 11.9† | 1.30, 1.24, 0.69 | 32.2†, 44.2†, 41.6† | 320, 6.2, 77.9 | 4.68, 0.21, 3.54 |
| 3 | f128536 | 39.5†, 8.4, 8.5 | 1.35, 1.05, 1.10 | 5.1, 4.7, 5.1 | 197, 5.5, 6.2 | 4.45, 1.15, 1.17 |
| 3 | No piece but the last during a client's sync (replaced, see the end) | 6.4, 18.2†, 6.1 | 1.42, 2.26, 1.27 | 4.6, 279†, 5.8 | 8.1, 51.3, 8.9 | 1.76, 0.36, 1.63 |

## Cause

The receiver wrote pieces of 2 MiB in direct succession, each for 1.3 to 1.5 ms. A PUT is a chain of device requests, for the body and then the log,
and each can wait for another piece. A client's sync took 1.0 to 1.3 ms, against 0.83 ms beside pieces of 512 KiB and 0.87 to 0.92 ms with the exclusion.

The scheduler's models had no log. With one, the SSD model's write ratios were 2.01 at p50 and 2.33 to 2.50 at p99. They are now 1.42 and 1.85, at 1,150 MiB/s
instead of 1,410. The exclusion alone gives 1.37, 1.72 and 1,100 MiB/s. Rounding pieces to the nearest 256 KiB was added to keep the tested minimum rate. It came
after the table's runs, whose pieces were near the maximum unless the disk was slow. On the real disk, the gain is no larger than the spread between runs.

The last piece is exempt, so that small batches and maintenance do not fall to their floor under constant writes.

## Rejected, and still open

- **Smaller pieces** gave the best real ratios, 1.2 to 1.3. But without the minimum of 1 ms, the models of capped disks kept pausing, with a client p99
  of 87 ms instead of 2. Learning a limit depends on the size of the pieces before it is known, and that needs a fix first.
- **Faster disks.** A model with a latency of 0.1 ms instead of 0.3 still had a p99 ratio of 2.3, down from 3.2. The log's own requests still wait for pieces.
  Reporting the log's syncs to the scheduler was not built.
- **The slow disk.** In about half of the runs, requests stalled for 3 to 9 ms at irregular intervals of 5 to 40 ms, for seconds. The first guess was that repair
  causes this, but it also began in the baseline; the host's reaction to the preload is a likely cause. The scheduler detects no limit in such short pauses.
  f128536 yielded to 65 to 90 MiB/s and had a PUT p99 of about 12 ms in most seconds. This build continues at 190 MiB/s and about 21 ms. Both break P4.
- **A stall of 30 to 55 ms in the first second** delays PUTs and GETs alike, in about half of the runs of either build. Its cause was not found.

## Smaller pieces replace the exclusion

On the metadata's file system, the minimum of 1 ms now counts for at most 512 KiB, and the exclusion is deleted. Reporting the log's syncs would not have helped GETs,
and would leave repair only its floor on a busy node. Four alternating pairs with 50,000 bodies; in the first, the host took one to seven cores.

| Build | Healed, s | PUT p50 ratio | PUT p99 before, ms | During, ms | GET p99 ratio |
|---|---|---|---|---|---|
| Exclusion | 59.5, 5.9, 6.0, 6.9 | 2.22, 1.21, 1.36, 1.56 | 46.5, 9.5, 5.1, 5.0 | 96.1, 7.7, 7.6, 10.5 | 2.07, 1.08, 1.61, 2.05 |
| **Smaller pieces** | 7.7, 6.4, 6.7, 8.0 | 1.15, 1.31, 1.26, 1.26 | 59.6, 4.4, 5.4, 5.9 | 14.4, 6.4, 7.3, 8.4 | 0.18, 1.55, 1.35, 1.27 |

- Pieces of one device request's time on every disk halved the SSD model's rate, to 571 MiB/s.
- Small pieces reach a hidden limit on IOPS first. So a pause selects full pieces, and the interval in which they grow is not measured.
- On six four-core machines with this layout and 400 PUT/s, each receiver wrote 300 to 990 MiB/s while it had bodies to write, including the scheduler's delays (one run).

## The slow disk in long rebuilds

With 250,000 bodies and `--delete-wiped`, three runs healed in 41.9, 40.7 and 45.7 s. PUT p50 ratios were 1.78 to 1.95 and p99 ratios **10.7, 7.9 and 11.0**, while GET p50
stayed within 1.10. f128536 was not run beside them. The likely cause is the slow disk above. It gave similar p50 ratios for 30,000 bodies on a busy machine, with and without the deletion:

| Build | Healed, s | PUT p50 ratio | PUT p99 before, ms | During, ms |
|---|---|---|---|---|
| f128536 | 22.4 | 1.26 | 6.5 | 11.3 |
| Smaller pieces | 12.1, 11.4 | **3.30, 2.87** | 13.4, 12.4 | 30.6, 26.9 |
| That, and no background work once a client's sync has run for 2 ms (not committed) | 13.1 | 1.89 | 18.8 | 24.6 |

The stalls are too short to count as pauses, so repair kept the disk saturated. **Now it yields for four times the length of each stall.** With 25,000 bodies, one run healed
in 16.7 s at PUT ratios of 1.40 (p50) and 1.46 (p99), between two without the change at p50 ratios of 3.05 and 3.57 in 11.3 and 15.8 s. A run that also wrote no zeros had 2.01.

With 180,000 bodies on an idle machine, one run with it healed in 22.9 s at p99 ratios of 1.60 (PUT, 6.1 ms) and 1.31 (GET). One without it took 23.6 s at a PUT p99
of 20.8 ms, because the disk turned slow for its last five seconds. Separate machines were not measured.

The yield [took noise for harm](disk-scheduler-on-noisy-hosts.md), and [gaps between background writes](bug-repair-saturates-the-log-disk.md) have replaced it.
