# A rebuild more than doubled commit latency

Found by the [rebuild measurements](rebuild-matrix.md), and on a [shared disk](shared-disk.md). With default settings, a wiped node of six
gave PUT ratios of 2.0 to 2.8 at p50 and 2.2 to 4.7 at p99, and healed in 2 to 10 s of the 600 allowed.

## Cause

No scheduler measured the promised quantity. Probes see links and cores, and a disk's scheduler sees only its own body operations. Neither sees the log's syncs
or other processes on the disk, and each spent its own allowance. Every receiver also started at 64 MiB/s.

## Fix

Each leader compares its mean commit latency with that without repair, and reports the ratio in its probe responses. Earlier releases skip that field
and send none, which means no commits. A receiver spaces the starts of its batches so that the highest ratio stays at 1.25.
It begins at 8 MiB/s and doubles at most every 2.8 s. The floor of this limit finishes a backlog in four minutes.

| Option | Why not |
|---|---|
| A lower default `repair-rate` | It fits one machine, and breaks the ten minutes for a larger backlog. |
| A lower target for probes | They do not wait for the disk. |
| Slower links instead of fewer batches | A reader's body would queue behind a slow batch, and batches of small bodies would still be frequent. |

## Tests

`internal/repair/schedule/startrate_test.go`. Without the limit, the model's p99 rises from 2.9 to 145 ms on a receiver and to 28 ms on a source. With it, to 4.6 ms.

## Runs

`kavrel-bench heal --settle 40s --scenario ...` with default settings, in rotation on one 32-core virtual machine without other work. No request failed.
The control is the p99 of each baseline's second half over its first. No separate run without a fault was made.

| Scenario | Healed, s | PUT p50 ratio | PUT p99 ratio | Control | First second's p99, ms | Median error of the estimate, % |
|---|---|---|---|---|---|---|
| `wiped-node --objects 15000 --put-rate 500 --no-refill` | 15, 26, 11, 12, 11 | 1.33, 1.55, 1.15, 1.02, 1.04 | **2.38, 2.31**, 1.95, 1.64, 1.82 | 1.33, 1.09, 1.10, 1.02, 1.07 | 29, 73, 44, 29, 27 | 68, 127, 147, 180, 168 |
| `single-replica --objects 50000` | 34, 21, 36, 25, 26 | 1.10, 1.24, 1.09, 1.04, 1.13 | 1.37, 1.32, 1.35, 1.09, 1.28 | 1.39, 1.04, 2.55, 1.07, 1.14 | 37, 10, 59, 12, 8 | 36, 516, 396, 210, 183 |
| `overflow --put-rate 2000 --outage 20s` | 87, 38, 38, 39, 40 | 1.75, 1.07, 1.06, 1.05, 1.04 | **3.37**, 1.45, 1.18, 1.21, 1.36 | 0.70, 0.91, 0.89, 0.88, 0.88 | 28, 25, 23, 20, 23 | 31, 96, 135, 204, 202 |

No GET ratio exceeded 1.46. An earlier build without the burst, with `--settle 5s --no-refill`, had p99 ratios of 1.45, 1.10 and 1.27 in one run of each.

## The first second

In four later `wiped-node` runs on a quiet machine (p99 ratios of 2.24, 1.75, 1.66 and 1.76), the excess was in the first second: 22 to 43 ms against 7.
That second held more repair than intended. Each receiver had a burst of 16 MiB, meant for a few missing bodies, and five of them share one disk here.
The burst was counted in seconds, so a higher floor multiplied it. Now only a backlog of up to 16 MiB has one (`schedule.TestOnlyASmallBacklogStartsWithABurst`).

| Repair upload of all nodes, MiB/s | First second | Second second |
|---|---|---|
| With the burst | 90, 84, 92 | 101, 92, 110 |
| Without | 69, 62, 59 | 67, 54, 46 |

These are alternating runs with 15,000 objects of 32 to 64 KiB, in memory on a busy machine, so they do not show the effect on latency.
The election and 24 [snapshots](failover.md#changes) remain in that second, and their parts were not separated.

## Still open

- **Three of the 15 runs exceed the bound.** In that of 3.37 the host withheld 3.4 cores. That of 2.31 already had a p99 of 49 ms in its baseline, instead of 7.
  In that of 2.38, p99 rose to 20 ms towards the end, when repair is fastest, so a target for the mean may be too weak. The failover's second weighs on every `wiped-node` run.
- `bad-source`, 250,000 bodies and separate machines were not measured again. A paused leader still takes about 400 ms to replace.

## The start burst, and a second host

At 31e79c9, four runs of `wiped-node` had PUT p99 ratios of 2.24, 1.75, 1.66 and 1.76, and four controls 1.52, 0.98, 1.15 and 1.02. The whole excess was in the first second, at 22 to 43 ms.
Without the start burst, that second has 15 to 29 ms, and seven of ten runs had ratios of 0.98 to 1.60.

The other three, all on one host, had 8.4, 12 and 48. Their p99 was normal for 7 to 10 s, and then 24 to 445 ms until the end. On the other host, repair reached
250 to 320 MiB/s at about that time, beside 240 MiB/s of client writes. Together that exceeds the 350 to 470 MiB/s to which a host can limit the disk.
That host ran no control, and its repair rates were not kept.

## Controls on a host that limits its disk

Six `wiped-node` runs of 36bcd0e alternated with six controls (`--control 25s`), with `--series`.

| | PUT p50 ratio | PUT p99 ratio | Healed, s |
|---|---|---|---|
| Rebuild | 1.05, 1.18, 1.12, 0.98, 1.73, 2.70 | 8.33, 1.42, 1.39, 1.01, 22.3, 2.50 | 13, 14, 14, 11, 34, 28 |
| No fault | 1.12, 1.10, 0.98, 1.21, 0.92, 0.92 | 3.99, 1.40, 1.05, 24.4, 0.29, 0.90 | |

The controls have the same episodes: p50 goes from 4 to 15 ms or more, and p99 from 7 to 45 ms or more, for 4 to 33 s. In the run of 0.29 the episode began in the baseline.
In the rebuild of 2.50 it began 7 s before the wipe. During the episodes of 22.3 and 2.50, repair stayed at 66 MiB/s or less, near the floor of its five receivers, and in the
second it grew again once the episode ended. So the renewed baseline (83af8a4) does not cause them. In the run of 8.33, one second had a p99 of 84 ms after repair had reached 250 MiB/s,
and repair fell to 32 MiB/s in the next. A limit that shows no delay until it is reached cannot be foreseen.

Six `overflow` runs of that commit healed in 41, 38, 34, 39, 36 and 38 s, with p50 ratios of 0.61, 0.96, 0.96, 0.96, 0.86 and 0.96, and p99 ratios of 1.05, 1.30, 1.12, 1.13, 0.97 and 1.23.

## Later series

`wiped-node` again, each series on another machine, alternating with its control. The manual has a third series, of commit 4fec9d3.

| Commit | Healed, s | PUT p50 ratio | PUT p99 ratio | Control p50 | Control p99 |
|---|---|---|---|---|---|
| 349032a, after 45 s of idleness, with controls of 15 s | 15, 26, 36, 29, 24 | 0.10, 1.21, **3.43**, 1.56, 1.69 | 0.60, **7.61, 4.87, 3.30, 6.30** | **2.26**, 0.99, **2.45**, 1.39, 1.82 | 0.57, 1.58, 1.75, 1.47, **2.65** |
| 84de3b5 | 24, 13, 13 | 1.21, 1.06, 1.07 | 1.71, 1.15, 1.30 | 1.16, 1.03, 0.96 | 1.83, 0.91, 0.93 |

The guess that a pause between runs would avoid the host's limit was wrong. In the second series the disk's counters showed 500 MiB/s without repair, twice the bodies'
volume, because light writes are extended with zeros. Repair added 40 to 290 MiB/s. The host's sustained limit is 350 to 470 MiB/s, so the load alone can reach it.

The manual's figures before those: `single-replica` at 89b2081 healed in 22 to 25 s with p99 ratios of 1.23, 1.20, 1.13, 1.05 and 1.27, and controls of 2.05, 0.70, 1.00,
0.97 and 0.87. On tmpfs, 6632e2c healed in 11 to 14 s with 1.40, 1.32, 1.28, 1.17 and 1.14.

| | Commit 1d27b62 | Commit 6632e2c |
|---|---|---|
| PUT p50 at 500 PUT/s, ms | 2.5, 2.8, 2.7, 3.1, 3.0 | 3.6, 4.4, 3.5, 4.0, 4.0 |
| PUT/s | 3,739, 4,157, 4,103, 4,046, 3,832 | 3,921, 4,222, 4,250, 4,597, 4,250 |
| GET/s, uniform | 19,161, 17,782, 20,510, 18,985, 19,663 | 17,390, 19,117, 17,989, 19,474, 17,960 |
| The [rebuild on tmpfs](performance-of-version-3.md#healing) after each run: healed, s | 3.2, 1.2, 1.9, 1.2, 1.9 | 11 to 14 |
| Its PUT p99 ratio | 4.9, 3.2, 7.8, 10.1, 7.5 | 1.1 to 1.4 |

## Earlier figures of the manual

| Scenario | Healed, s | PUT p50 ratio | PUT p99 ratio |
|---|---|---|---|
| `wiped-node --objects 15000 --put-rate 500 --no-refill`, commit 3c55d5d | 12, 14, 11, 16 | 1.03, 1.20, 1.00, 1.14 | 1.49, 1.53, 1.20, 1.31 |
| The same without a fault (`--control 20s`), alternating | | 1.00, 1.01, 0.98, 0.98 | 0.74, 1.03, 1.01, 0.96 |
| The first row on another machine, commit 534f28a | 13, 18, 23, 11, 29, 15 | 1.00, 1.09, 1.30, 0.94, **8.0**, 1.08 | 1.22, **12, 8.4**, 0.98, **48**, 1.60 |
| `single-replica --objects 50000` | 34, 21, 36, 25, 26 | 1.10, 1.24, 1.09, 1.04, 1.13 | 1.37, 1.32, 1.35, 1.09, 1.28 |
| `overflow --put-rate 2000 --outage 20s` | 87, 38, 38, 39, 40 | 1.75, 1.07, 1.06, 1.05, 1.04 | **3.37**, 1.45, 1.18, 1.21, 1.36 |

The cost of cluster version 3, in alternating runs of `kavrel-bench throughput`:

| | Commit 1d27b62 | Commit 36759d4 |
|---|---|---|
| PUT p50 at 500 PUT/s, ms | 2.8, 2.5, 2.5 | 3.6, 3.3, 3.5 |
| PUT/s | 3,785, 4,342, 4,300 | 4,308, 4,304, 4,248 |
| GET/s, uniform | 19,376, 18,243, 19,467 | 22,366, 20,043, 21,846 |
