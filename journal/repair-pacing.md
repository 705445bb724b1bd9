# Repair pacing

**Problem.** A rebuild should take under a minute and leave client latency within a factor of two. With three nodes on one
disk, 300,000 bodies of 64 KiB in 60 s is 312 MiB/s, which is about where that disk's latency doubles. No fixed rate is
right for both that disk and a cluster whose limit is a link.

**Method.** `kavrel-bench heal --scenario single-replica` on 32-core AMD EPYC virtual machines, unless a section says
otherwise. Ratios are PUT latency during the rebuild over that before it. The virtual disk has two traits that cost several
wrong conclusions. After about 26 GB in a burst, its host limits writes to 350-470 MiB/s for seconds (seen with plain
direct writes, without Kavrel). And without any repair, the p99 of one second moves between 4 and 12 ms.

## The alternatives

Commit a2725a7, "Add the repair alternatives for comparison"; the next commit removes them. 30,000 objects, three runs.

| Variant | MiB/s | p50 ratio | p99 ratio |
|---|---|---|---|
| No limit | 483, 504, 458 | 1.52, 1.53, 1.75 | 6.96, 2.65, 7.24 |
| Fixed 400 MiB/s | 362, 365, 362 | 1.30, 1.42, 1.40 | 8.16, 7.77, 2.15 |
| **Adaptive** (chosen); two runs, the second on a throttled disk | 387, 102 | 1.32, 1.31 | 5.41, 6.43 |
| Adaptive, 40,000 objects, an earlier commit | 311 to 350 | | 1.32, 1.39, 1.56 (the larger of both ratios) |
| Key order instead of disk order | 358, 329, 312 | 1.40, 1.30, 1.26 | 1.52, 1.55, 1.66 |
| Batches of 64 KiB | 267, 266, 276 | 1.12, 1.22, 1.27 | 1.21, 1.30, 1.73 |
| Batches of 1 MiB | 356, 398, 377 | 1.31, 1.35, 1.53 | 1.58, 1.63, 1.91 |
| Two fetches in flight | 265, 284, 255 | 1.17, 1.15, 1.14 | 1.27, 1.49, 1.21 |

The p99 ratios above 5 coincide with a 100 ms failover stall when the wiped node was the leader, which is over 1% of so
short a rebuild. So that column does not separate the first three rows, and the failure of unlimited fetching shows only in
its p50. "Campaign without waiting for the failed leader's turn" shortened the stall. A fixed rate is as good as the
adaptive one on the disk that it was chosen for; it cannot yield to a burst. Disk order gains about 15% on this SSD. A
batch is now 2 ms of the pace, between 128 KiB and 1 MiB.

**Fetching inline on apply**, after a 4 s outage at 1,500 writes a second, healed in 15.0 to 15.8 s instead of 6.9 to 7.2 s,
because the replica's log waits for one round trip per body.

**One receiver or a spread rebuild.** One receiver reached 236 MiB/s, 92% of its link. Ten wiped nodes of ninety, spread
over the cluster, were rebuilt at up to 4.4 GiB/s on machines of the same kind (`docs/scale.md`). The clusters differ, so
this shows the limit of one link and is not a controlled comparison.

## What the pacer compares with

1. **The latency before the rebuild.** The first version. That period included the saturated preload, so the baseline was
   several times too high and the pacer hardly ever slowed down: 439 to 486 MiB/s at ratios of 1.68, 1.68 and 3.5, and 2.55
   on another machine. A real cluster has the same fault whenever its load changes.
2. **Probes** (chosen). Under client load all nodes stop fetching for 150 ms of every two seconds, aligned to the wall
   clock, and the last 100 ms are the baseline. This costs 7.5% of the rate: 311 to 350 MiB/s at 1.32 to 1.56. A wrong
   clock only makes the baseline older.

One probe has about 50 operations, and the pace is about three times as sensitive as the latency. On a machine with a load
average of 17, noise therefore made the pace swing between 46 and 540 MiB/s, and 306,000 bodies took 100 s at a ratio
of 0.9. That errs on the side of the promise, and was left.

Two faults showed in a trace of the controller. A probe that straddled two periods was charged to the first, so the second
looked slow and cost a quarter of the pace. The faster first ramp overshot to 660 MiB/s where 420 was steady. Both were
fixed together and not measured apart.

## What the pacer watches

Three eight-core machines and a client, 89,500 bodies, one run per row. The receiver's link took 389 to 440 MiB/s.

| Signal | Healed, s | PUT p50 ratio | GET p50 ratio |
|---|---|---|---|
| Each node's own operations | 41.5 | not computed | not computed |
| A follower's added latency as a part of a commit | 28.0 | 1.68 | 2.55 |
| **And the gateway's reads, separately** | 37.6 | 0.94 | 0.89 |

The first row had been blamed on the 16 fetches in flight and on the single connection. The trace showed something else: the
receiver led no shard and served no client, so it saw only its own 1 ms sync. Whenever that drifted to 2 ms it cut its
pace, down to 14 MiB/s, although a commit took 6 ms and a PUT 15. Sources now send their commit latency, and added
latency is divided by at least that.

The second row then broke the promise for reads. Repair bytes queued on the sources' links delayed their answers, and no
watched operation included that wait. Gateways now time each lookup, and its slowdown is not summed with the far longer
writes. The third row's baseline was slow (GET p50 11.8 ms against 6.4 in the second), so its ratios flatter it; in
absolute terms GET p50 fell from 16.2 to 10.4 ms and p99 from 61 to 26. Once its load ended, that run reached 330 MiB/s,
76% of the link.

Six longer runs on separate machines, with 300,000 bodies, were lost with their machines before they were read.

## The 99th percentile

At full size the mean-based pacer healed in 71, 58 and 65 s, but at PUT p99 ratios of 4.54, 1.78 and 3.87; the 1.78 had a
noisy baseline. The promise outranks the 60 s, so each node now estimates its p99 without repair and counts the requests
above 1.8 times that. More than 1% of them over four seconds lowers the pace.

| Pacer | 65,000 objects, alternating: MiB/s | PUT p99 ratio | PUT p99, ms | 300,000 objects: s | PUT p99 ratio |
|---|---|---|---|---|---|
| Means only | 198, 251, 236 | 1.60, 1.83, 1.69 | 15.4, 9.7, 10.3 | 71, 58, 65 | 4.54, 1.78, 3.87 |
| **With the tail count** (chosen) | 287, 241, 91 | 1.16, 1.36, 1.15 | 8.7, 10.8, 13.7 | 52, 76, 65 | 2.22, 2.79, 2.99 |

The evidence is weak. In the short runs the absolute p99 is no lower, and the baselines differ. The full-size runs were on
two machines, and the first row's also lack the changes of the previous section; there the p99 fell from 17-22 ms to 12-14.
The promise is still missed. In one trace the pace sat at its floor for ten seconds with p50 at 5.5 ms and p99 at 12, so
at least part of the excess does not follow the pace at that time scale. It may be the host writing back the preload, or
earlier repair. The missing experiment is the same minute after the same preload without any repair.

Fixed caps did not give a usable curve either: 45, 85 and 70 MiB/s had p99 ratios of 1.49, 2.90 and 1.42.

## Processors, the fetch window and the noise

**The test machines.** A probe beside the benchmark showed that the development machine lost up to ten cores to its host, and
that PUT latency followed that loss and not the pace: p50 was 22 ms without repair, and 3.5 ms at 582 MiB/s in the run
before. So the benchmark now prints the stolen CPU time and a control ratio between two halves of the baseline. The comparisons
below use 45,000 objects on 10 to 15 eight-core machines, each running every variant in rotated order. Compare only within a round.

| Round | Variant | Runs | MiB/s, median (range) | PUT p99 ratio, median (worst) | Runs over 2 |
|---|---|---|---|---|---|
| 1 | Before | 10 | 110 (73-337) | 1.85 (2.38) | 4 |
| | Processors for disk calls; all later rows have this | 10 | 208 (66-362) | 1.33 (2.38) | 1 |
| | No tail count | 10 | 271 (168-386) | 1.40 (2.93) | 1 |
| | Fixed 350 MiB/s | 10 | 287 (271-294) | 1.65 (3.05) | 1 |
| | Fixed, batches of 0.8 ms | 10 | 289 (248-293) | 1.63 (2.24) | 2 |
| | Fixed, 16 processors | 10 | 288 (241-293) | 1.61 (2.81) | 2 |
| | Fixed, four fetches in flight | 10 | 261 (193-291) | 1.53 (1.80) | 0 |
| 2 | No window | 15 | 226 (72-316) | 1.73 (7.61) | 4 |
| | Window by the fastest fetch | 15 | 260 (168-376) | 1.68 (2.40) | 2 |
| | That, no tail count | 15 | 286 (139-388) | 1.46 (2.57) | 2 |
| | That window, controller gain 0.4 | 15 | 198 (67-374) | 1.40 (2.73) | 2 |
| | Both | 15 | 255 (89-316) | 1.31 (2.13) | 3 |
| | Both, window of three | 15 | 213 (73-338) | 1.49 (4.58) | 2 |
| | Both, no window | 15 | 233 (91-334) | 1.47 (26.67) | 4 |
| 3 | Window by the fastest fetch | 26 | 270 (161-448) | 1.40 (1.91) | 0 |
| | That, slowdown limit 1.3 | 27 | 215 (82-328) | 1.33 (2.55) | 1 |
| | That limit, no tail count | 26 | 232 (111-378) | 1.32 (2.26) | 1 |
| 4 | Before | 33 | 223 (36-465) | 1.89 (3.37) | 11 |
| | Window by the fastest fetch | 33 | 322 (99-410) | 1.55 (3.14) | 3 |
| | **Window by the mean fetch** (chosen) | 35 | 309 (99-452) | 1.56 (2.84) | 7 |

- **Processors.** The processor count followed CPU use alone. An execution trace of a receiver showed five processors, 1.6
  cores of work and 2.1 threads in disk calls, which keep a processor until the runtime takes it back. `GOMAXPROCS=12` was faster
  on average on all ten machines. The count now adds the goroutines in system calls. Saturated on tmpfs, CPU-ms per PUT were
  2.70, 3.32 and 3.12 before, and 2.88, 2.88 and 3.22 after.
- **The window by the fastest fetch** (969ec5b) has the better tail, but the third promise check showed that it slows a rebuild
  with distant sources from 10 s to 65. Sized by the mean, that rebuild took 12, 10 and 11 s.
- **Wrong guess: the tail count is useless.** The short runs suggested it, and d5546ea removed it. At full size, PUT p99 was then
  15.6, 19.0 and 12.6 ms against 11.9, 13.5 and 12.4 with it, in the same time, so it came back.
- **Full size, before and after** (57e1cf6 and 9dcba80, one machine): 99, 103 and 115 s against 79, 116 and 87, with PUT p99 of 16.0,
  19.9 and 17.5 ms against 13.4, 62.0 and 13.0. The ranges overlap. On another machine 9dcba80 took 44 to 46 s at 7.0 to 7.5 ms.
- **Separate machines,** nine rebuilds each: a p99 ratio above 2 in four before, in four with the window, and in four with the window
  but no tail count. Those machines showed no gain.
- **The control without Kavrel** (85ccfa6) replays the preload and the syncs of 500 PUT/s. p99 was 1.35, 1.41 and 1.30 ms alone, 2.29,
  1.72 and 1.84 beside a copy at 150 MiB/s, and 5.15, 2.10 and 2.25 at 312. It happened to run on the machine that meets the goals, so
  it does not explain the others. An untested guess is that their hosts do not cache the sources' data, and that a cold read blocks
  the virtual disk's one queue; longer runs from one source might then help.

## Half of the peak load

`wiped-node` offers half the preload's rate. On this disk that is half a burst rate, and more than the throttled disk takes.
Client latency went to seconds with repair at 6 to 10 MiB/s, in the baseline too. In one such run the sources uploaded 1.7
times the lost bytes, which was not explained; third copies that overloaded gateways drop are a likely part.

## Memory in the overflow scenario

A node with `--memory 512MiB` reached 574 MiB. With cgo, Pebble's cache is outside the Go heap, and the heap's limit had
not left room for it. The repair window also counted a 1 KiB body as 1 KiB, although its buffer has 4. With both fixed the
peak was 505 MiB.

## Not built

- Priority for chunks with one known copy. A receiver would have to learn what its peers lack.
- An estimate of the remaining time that anticipates the pacer. The 8 s average is within 25% only at a steady pace.

## The last figures of the pacer

[Scheduling](repair-scheduling.md) has replaced it. These are from one 32-core machine with one virtual SSD.

### One replica lacks 300,000 bodies

```sh
kavrel-bench heal --scenario single-replica --delete-wiped --settle 15s --dir /mnt/disk
```

Three nodes on one disk, bodies of 64 KiB, 500 PUT/s and 500 GET/s. No request failed. The target is 60 s.

The same code meets both goals on one machine and misses them on two others of the same kind.

| | Machine 1 | Machine 2 | Machine 3 |
|---|---|---|---|
| Healed, s | 45.5, 43.7, 45.4 | **84.2, 75.0, 83.4** | **79.0, 115.7, 87.1** |
| MiB/s | 421, 439, 422 | 228, 255, 230 | 242, 166, 220 |
| PUT p50 ratio | 1.28, 1.45, 1.17 | 1.17, 1.16, 1.30 | 1.46, 1.78, 1.20 |
| PUT p99 before, ms | 5.6, 5.3, 6.5 | 59.0, 8.9, 4.3 | 4.4, 4.4, 12.1 |
| PUT p99 during, ms | 7.5, 7.0, 7.2 | 11.9, 13.5, 12.4 | 13.4, 62.0, 13.0 |
| PUT p99 ratio | 1.33, 1.32, 1.10 | 0.20, 1.52, **2.87** | **3.08**, **14.1**, 1.07 |
| GET p99 ratio | 1.20, 1.30, 1.01 | 0.32, 0.86, **2.47** | **2.70**, **9.48**, 0.91 |
| Median error of the status estimate; goal 25% | 4, 4, 3% | **59, 46, 46%** | **47, 114, 58%** |

On machines 2 and 3, every ratio under 2 comes from a disturbed baseline, so the promise is broken there. The host withheld
1.1 cores during the run of 115.7 s. What makes the machines differ is not known. On machine 1, the same disk I/O without
Kavrel, at 312 MiB/s, raised the p99 of two consecutive synced writes from 1.3-1.4 ms to 2.1-5.2 ms. The baseline commit
hardly yields to clients: on a fourth machine it healed in 42 to 45 s, at PUT p99 ratios of 3.1 to 4.6.

The scenario needs about 90 GB free, because the load keeps writing. With 75 GB, the present build healed once in 78.5 s at a PUT
p99 ratio of 1.23, with PUTs refused at the end, and did not finish twice; repair stops at the [reserve](../docs/storage.md).

The table's runs predate the present sizing of the fetch window. With it, 35 rebuilds of 45,000 objects on twelve eight-core
machines had a median of 309 MiB/s (99 to 452) and a median PUT p99 ratio of 1.56; seven exceeded 2, by up to 2.84.

The plot shows a rebuild of 274,000 bodies by an earlier build. The spike before it is the benchmark deleting the wiped node's files.

![PUT latency and backlog through a rebuild](../docs/images/rebuild.svg)

![Write latency by heal rate](../docs/images/heal-rate.svg)

The raw disk's points are from `fio`: three writers of 500 synced 64 KiB writes a second, beside one reader and one synced
writer of 512 KiB. They omit the network and the log, so their idle latency is a quarter of a PUT's. The unpaced points are
from an earlier build and another machine. Below 300 MiB/s, the disk's state matters more than the heal rate.

On separate machines, no request failed in 24 rebuilds, and the upload cap always held. At the default repair rate, one of
twelve exceeded the bound, with a p99 ratio of 2.90. At caps of 20 and 50 MiB/s three of twelve did, by up to 2.26. None
exceeded it at p50. Those hosts withheld up to a quarter of the CPU time. `journal/promise-check.md` has each run.

### Other scenarios

Each is `kavrel-bench heal --scenario NAME` with the flags shown. No request failed in a completed run, unless noted.

| Scenario | Result | Goal |
|---|---|---|
| `wiped-node --objects 15000 --put-rate 1000 --baseline 8s`, disk | 12,900 bodies in 18.7, 23.5 and 21.8 s; every ratio at most 1.35 | met |
| `wiped-node --objects 10000 --baseline 5s`, disk: 1,800 to 2,100 PUT/s | The load alone exceeds the throttled disk. Healed in 31 s, 71 s and over 84 s, with PUT p99 of 8 to 19 s. The baseline fails likewise. | missed |
| `wiped-node`, tmpfs: 4,800 PUT/s | 51,000 bodies in 12.0 and 12.7 s; p50 ratios up to 1.36, p99 ratios 2.33 and 1.68. A third run filled the tmpfs before it healed. | p99 missed once |
| `overflow`, tmpfs: 15,000 PUT/s | 276,000 bodies in 24.4, 26.9 and 24.0 s (baseline: 39 to 69 s); PUT ratios up to 1.71 | met |
| Its memory | Rises from 200 MiB to 750-1,060 MiB of the default 2 GiB. With `--memory 512MiB` the peak was 505 MiB. | bounded, not flat |
| `rate-cap --objects 20000` | No second above 98% of a cap. Median use: 96 to 97% of 10 and of 50 MiB/s; 34%, 48% and 43% of 400 MiB/s, with two sources and the receiver on one disk. | use missed at 400 |
| `bad-source --objects 20000` | Healed in 44, 48 and 21 s; uploads exceeded the loss by 11%, 7% and 5%, including missed writes. The paused source raises PUT p99 43 to 50 times. | 5% missed |
| `saturation --objects 10000 --size 16KiB`, tmpfs | 19,200 and 19,800 writes/s during the rebuild, against 22,500 before it (baseline: 15,300 and 15,900); healed in 5 to 6 s | met |
| `saturation`, tmpfs, on a busy machine | 1,300 to 1,500 writes/s during the rebuild, against 3,100 to 3,800; healed in 50 to 58 s | met |

Only `rate-cap` and `bad-source` ran with the present pacer. No row includes the [delay of moves](rebuild-start.md) under load.

One of six nodes is wiped, with 40,000 objects stored and 500 PUT/s, and regains 20,000 to 25,000 objects. The stores are
[configured as for throughput](../docs/performance.md#throughput), and the 40,000 were read back afterwards.

| | Kavrel | Baseline | Ceph | SeaweedFS |
|---|---|---|---|---|
| Healed, s | 18.5, 18.3, 59.6 | 20.0, 23.6, 15.1 | 48.6, 53.0, 68.5 | 58.7, 51.0, 53.3 |
| PUT p99 meanwhile, ms | 17, 21, 42 | 87, 136, 48 | 327, 787, 592 | 174, 144, 116 |

That is 2.4, 2.8 and 1.1 times Ceph's rate, so the goal of 4 is **missed**. Five further rebuilds in direct succession took 27 to 68 s.
In two of them the disk itself slowed down, and PUT p99 reached 240 and 690 ms. A stall holds repair near its floor while
it lasts, and for another 10 to 15 s.

The estimate in `kavrel status` divides the backlog by the rate of the last eight seconds, so it is accurate only at a steady
pace. It is wrong by a factor of two or more in many rebuilds under 20 s, and after a restart or a change of the rate.

### One receiver on separate machines

The last node is wiped and rebuilds alone; clients use the others. Its link was measured just before, with 16 TCP streams.

| | Three nodes, one shard | Six nodes, 48 shards |
|---|---|---|
| Lost | 199,524 bodies of 64 KiB | 45,439 bodies of 64-256 KiB |
| Load | 500 PUT/s, 500 GET/s | 600 PUT/s, 500 GET/s |
| Healed after | 166 s | 30 s |
| Rate | 1,200 bodies/s, 75 MiB/s | 1,510 bodies/s, 236 MiB/s |
| Link, and the share that repair used | 181 MiB/s, 41% | 257 MiB/s, 92% |
| PUT p50, p99 over the baseline | 1.08, 1.26 | 1.31, 1.38 |
| GET p50, p99 over the baseline | 1.14, 1.52 | 1.27, 2.09 |
| CPU before, during | 50%, 60% | 50%, 63% |

By extrapolation, 300,000 bodies of 64 KiB would take 250 s in the first case. Client copies took another 17% of that link.
Its latencies cover the first 100 s, because the sources' disks filled after 106 s and refused uploads from then on.

Both runs predate the pacer's handling of followers and of reads. With that, on three eight-core machines and the same
load, 89,500 bodies of 64 KiB healed in 38 s at 149 MiB/s, 34% of a 434 MiB/s link. Read latency on the sources' links
sets that rate: without client load it was 330 MiB/s.
