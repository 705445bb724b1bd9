# Backfill is paced only by the queues that it builds

## Problem

Three controllers paced backfill: the [link windows](repair-window.md), the [disk scheduler](disk-scheduler.md), and above both [the node's latency controller](pace.md).
All three took a host's noise for harm. [On 90 machines](where-the-time-goes.md) a rebuild took from 8 to over 20 s, where the links need 2 s.

## Questions for separate machines

One machine has neither 24 receivers with their own links and cores, nor a host that withholds time from some of them, nor a disk that can be capped.

1. Which of the three keeps a receiver below its link? Does either of two replacements for the latency controller keep P4, also on capped disks and links?
   Thirty servers with eight replicas each have the load, the shard size and the proportion of receivers of the full size.
2. Where does the time of the present code go on 90 machines, and where does that of the chosen design go? What does a zone take?
3. Does one receiver get 85% of what clients leave on a capped link or disk, and what does the pause gain when a receiver is starved during its rebuild? Three servers and a client answer each case.
4. How do release 0.4.0 and the final code compare in alternating runs? Ninety machines have space for only one cluster, so thirty hold one of each.

## Two designs

**Trial pauses** (commit 544fca8b, removed by the next). A violation no longer lowers the rate. It starts five pairs of slots of 100 ms, without and with work, and counts only if over twice as many operations are late with work.

**Queues only** (chosen). Backfill does not wait for the latency controller. The windows bound its bytes on a link, and the disk scheduler its requests in a device.

Temporary switches selected each variant in one cluster of 30 four-core machines with 80 shards, 2,000 PUT/s and 1,000 GET/s. Each row is one wipe, so the shards grew from 640 to 940 MiB, and the rates are the figures to compare.
Ratios are for the wiped node's shards from the third second on, and rest on 200 to 1,700 requests. A rate includes the start of its transfer.

| Latency controller | Disk scheduler | Tolerated round trip | Healed, s | Receivers' MiB/s: slowest, median | PUT p50, p99 ratio | GET p50, p99 ratio |
|---|---|---|---|---|---|---|
| as before | as before | 1.4 times | 7.0 | 96, 173 | 1.18, 0.56 | 1.12, 0.86 |
| trial pauses | as before | 1.4 | 8.3 | 84, 171 | 1.08, 1.00 | 1.07, 1.33 |
| none | as before | 1.4 | 8.0 | 95, 156 | 1.33, 1.69 | 1.26, 1.05 |
| none | bypassed | 1.4 | 6.8 | 114, 187 | 1.13, 0.81 | 1.14, 1.33 |
| none | bypassed | 1.4, from 256 MiB/s, no `sched_yield` | over 9 | 95, 179 | 0.98, 0.98 | 1.08, 0.96 |
| none | bypassed | 2, from 256 MiB/s | over 9 | 95, 237 | 0.99, 1.71 | 1.01, 1.36 |
| none | bypassed | 3, from 256 MiB/s | 5.9 | 158, 216 | 1.50, 1.82 | 1.52, **2.05** |
| none | bypassed | a fixed window of 2 MiB | 9.0 | 102, 169 | 1.56, 1.18 | 1.46, 1.24 |
| none | bypassed | 4 MiB | 4.9 | 170, 221 | 1.31, 1.31 | 1.26, 1.56 |
| none | bypassed | 4 MiB, twice the batches, no `sched_yield` | 4.7 | 163, 229 | 1.40, 0.95 | 1.49, 1.09 |
| none | bypassed | 16 MiB | 6.7 | 144, 191 | 1.83, 1.89 | 1.87, 1.68; **2.05, 2.40** with the first seconds |

- **Wrong guess: the latency controller is the limit at 6,000 PUT/s.** On these hosts, which withheld 6 to 12%, it cost little. It does hold the stragglers at full size, and most receivers at 15,000 PUT/s.
- **The disk scheduler enforced a false limit** on two or three of eight receivers in each run that had it. [That is fixed separately](bug-random-pauses-are-taken-for-a-limit.md).
- **The windows are needed.** Without an effective one, the rate is no higher than with a factor of 2, and the bound is missed. These machines deliver about 230 MiB/s beside their clients whatever the window, because their tunnel uses their cores.
- **Every straggler was a receiver whose host withheld 36 to 45% of its time,** so the rest of the gain had to come from the choice of targets.

The trial pauses ended the false decreases: none, against nine. But they need 0.4 s for a verdict, and in the model a disk that slows after a burst then has a p99 ratio of 2.5, or at 40 MiB/s a p50 ratio of 47.
A node sees 300 operations a second and a rebuild takes four, so no statistic of their p99 can be both quick and right.

Three machines with disks capped at 400 IOPS and 200 MiB/s showed what the controller contributed where a disk is the limit: one decrease in a rebuild of 36 s. One run each, on hosts that withheld 10 to 39%:

| Latency controller | MiB/s | Sources' reads a second | p99 ratio of PUT and GET | In the slowest 5 s |
|---|---|---|---|---|
| as before | 88 | 261 | 1.00, 1.18 | 1.04, 1.36 |
| trial pauses | 122 | 328 | 1.23, 1.09 | 1.78, 1.89 |
| none | 133 | 357 | 1.05, 1.15 | 1.20, 1.49 |

So backfill left the controller, and with it went the due time of each batch, two fields of a fetch and the sources' fallback for held versions.
The controller remains for coding, splits, disk drains and compaction, which have no windows. It still takes noise for harm there.

## Half a round trip more

On a link of 1 Gbit/s that clients left 106 MiB/s of, a tolerated factor of 1.4 gave 75 and 79 MiB/s, 2 gave 93, and 2.5 gave 101 at p50 and p99 ratios of 1.7 to 1.8.

| Option | Result in the model |
|---|---|
| A factor of 1.7 to 2 | A saturated core has a p50 ratio of 2.2 to 3.0, because its round trip is all queue and a request has no more than that. |
| 1.4, plus the network's own round trip | Adds 1.84 ms to a request, where `TestQueueDoesNotBecomePartOfTheBaseline` allows 1.57. |
| 1.4, plus half of it, up to 2 ms (74b0af65, removed by a418e1bb) | 96 to 98% of what clients leave instead of 93 to 96%. About a factor of 1.75 on these machines. |
| A share of the usual commit latency | Hard disks commit in 20 ms, and a cached GET takes 1 ms. Not built. |
| A start at 256 MiB/s | By calculation it saves 0.1 s, and queues 60 ms on a link of 100 Mbit/s. Not kept. |

**Wrong guess: half a round trip is safe because every request takes one.** That holds for p50 and not for p99. On [capped links](capped-links.md) GET p99 rose from 1.5 to 1.8 times to 2.2 to 2.6.
`single-replica` on an idle machine, in alternation:

| | Healed, s | PUT p99 ratio | GET p99 ratio |
|---|---|---|---|
| With it, at 0b2416e2 | 8.5, 6.9, 7.3 | **2.22**, 1.73, 1.58 | **2.50, 2.17**, 1.91 |
| Release 0.4.0 | timeout, 35.0, 36.7 | 1.33, 1.36 | 1.42, 1.50 |
| 9950832, the first working version, once | 27.5 | 1.56 | 1.80 |
| With it, at a93297eb, on another machine | 22.8, 6.7, 6.7 | **3.27**, 1.89, 1.93 | **3.91, 2.13, 2.05** |
| **Without it,** at a418e1bb | 7.3, 7.1, 7.7 | 1.61, 1.64, 1.64 | 1.85, 1.87, 1.97 |

The timeout and the 22.8 s were each the first run on a fresh machine, whose memory is slow at its first touch. In the latter 56 requests failed, and their errors were not kept.
So the half round trip was removed. That costs about 8% here, and on 90 machines at most the difference between 200 and 177 MiB/s.

## The pause

In the first run of this design on 90 machines, one receiver had 300 MiB/s until its host began to withhold half of its time. Its probes went from 5 to 12 to 50 ms, its windows closed, and it got 8 to 25 MiB/s for over ten seconds.
Receivers that are starved from the start get about 100. The common calibrations have a time constant of 16 s.

Now a receiver whose windows have halved, and whose probes are still late, calibrates by itself at once. What remains in that pause has another cause. It counts only for a source without another receiver, whose queue would otherwise become usual.

| Jitter that begins after 1 s, in the model | 3 ms | 5 ms | 10 ms | 20 ms |
|---|---|---|---|---|
| Share of the link in the next 3 s, without the pause | 47% | 18% | 7% | 3% |
| With it | 73% | 65% | 49% | 42% |

Without the extra half round trip, the last share fell to 23%. A pause after a shrink by 1.7 instead of 2, with a weight of 0.6 and a threshold of 1.2, gives 71, 75, 67 and 41%. It was the only one of six settings that passed every model test.

On three machines, real-time busy loops took half of the receiver's cores from 2.5 s on. Alternating runs had 107, 141 and 143 MiB/s without the pause, and 140, 147 and 211 with it.
Their hosts withheld 14 to 41% of the sources' time, so those had long usual round trips already, and the latency ratios followed that share: up to 2.0 without the pause and 3.2 with it, from baselines a third as high.
So the machines show a gain, but not whether it costs latency.

| Rejected | Why |
|---|---|
| Take the probes of a link at its smallest window as usual | On a slow link that window is itself the queue. Two receivers of one source would raise each other's baseline. Not built. |
| Pause when probes exceed 1.25 times the tolerated round trip | The guaranteed 64 KiB do that on a link of 1 Gbit/s. False pauses then raised the p50 ratio of a saturated core to 2.2. |
| The same at 1.5 to 2 times | 1.5 missed the 85% with two peers, 1.6 the bound with 24, and 2 missed a jitter of 5 ms. |
| A larger weight for the common calibrations | They come only every 2 s, and have two or three probes. Not built. |

A jitter of 40 ms still left under 15% in the variants that were tried with it: the window grows by one step for each probe, and those are then rare.

## Against release 0.4.0

Thirty machines held a cluster of each build, with 80 shards. A wipe at b74260a4, a control run and a wipe at eea5d304 alternated, at 2,000 PUT/s and 1,000 GET/s. The hosts withheld 12 to 25%. No request failed or was wrong.
Ratios are the higher of PUT's and GET's. Release 0.4.0's shards grew more, because its runs were longer.

| | Lost bodies, thousands | Healed, s | Repaired MiB/s each | p99 ratio from the third second | In the slowest 5 s |
|---|---|---|---|---|---|
| Release 0.4.0 | 97, 114, 160 | over 70, 57.7, over 70 | 15, 25, 32 | 1.71, 0.91, 1.60 | 3.30, 1.43, 5.01 |
| **b74260a4** | 97, 119, 113 | **6.9, 5.1, 6.8** | 169, 233, 207 | 1.32, 1.49, 1.03 | 1.40, 1.82, 1.04 |
| No fault | | | | 0.98, 2.42, 0.84 | 1.06, 2.76, 0.94 |

One control run exceeded the bound by itself, so a single ratio on these machines proves little.

## One receiver on capped machines

Commit 3ab80bcb on three machines with three shards, metadata on tmpfs, and a client that used the two survivors. Each case is three successive wipes. A rate includes the start of its transfer.
The hosts withheld up to 64%, and changed that within seconds, so these runs show the rates better than the latency. No request failed or was wrong.

| Cap; bodies; PUT/s, GET/s | Clients leave, MiB/s | Repaired, MiB/s | Highest p99 ratio | Withheld from the receiver; the sources, % |
|---|---|---|---|---|
| The receiver's disk, 400 IOPS and 200 MiB/s; 64 to 256 KiB; 60, 120 | 191 | **150**, 167, 169 | 1.35, 1.30, 1.04 | 10, 9, 9; 48, 39, 33 |
| The same; 4 MB; 4, 8 | 185 | 164, 159, **89** | **3.37**, 0.72, **2.42** | 27, 40, 64; 4, 3, 6 |
| All three disks; 64 to 256 KiB; 40, 80 | the sources' 400 reads a second | 143, 132, 129, at 372, 350, 330 reads | 0.76, 1.10, **3.08** | 2, 21, 8; 7, 15, 20 |
| All links, 1 Gbit/s; 64 to 256 KiB; 80, 160 | 106 | **52**, 96, **82** | 0.61, **4.45, 6.69** | 53, 44, 20; 8, 23, 21 |
| The same; 4 MB; 4, 8 | 104 | **73, 70, 83** | 1.04, 1.99, **4.40** | 30, 20, 15; 3, 6, 10 |

- In the three misses with small bodies, a survivor's withheld share rose during the rebuild from under 7% or about 30% to between 55 and 67%, and p99 rose with it. With one voter lost, every commit needs that survivor.
- With bodies of 4 MB, p99 is the slowest of 52 to 320 requests. Those three misses were not explained.
