# The slowest requests at peak load

**Problem.** On 90 four-core machines, PUT p99 was 110 to 140 ms at 15,000 writes a second, against a goal of 60. At 6,000 it was 82 ms,
where f128536 once had 37. **Result, on six to nine machines: the tail belongs to the weakest machines, and no regression was found.**
That the same holds on 90 is an inference.

**Method.** Each server has the load of one of the 90: 167 or 67 PUTs of 64 KiB and 33 GETs a second, with 50,000 to 100,000 bodies preloaded
(9,000 beside the weak machine). A temporary build logged the duration of each stage. Beside the load ran a **bare PUT**: a program that sends
a PUT's messages over plain TCP and waits for the same quorums, without a disk, a hash or a cipher. It has only 350 to 1,300 samples per run, so its p99 is rough.
Figures are in ms, and cover 8 to 26 s.

## Without a weak machine

Six servers, the best of nine. The builds ran alternately.

| Load per server | Build | PUT p50 | PUT p99 | Bare PUT's p99 |
|---|---|---|---|---|
| 67 | f128536 | 12, 11, 10 | 26, 29, 25 | 22, 23, 20 |
| | aa45179 | 10, 12, 11 | 35, 30, 26 | 34, 27, 19 |
| 167 | f128536 | 14, 13, 10 | 93, 29, 21 | 42, 23, 17 |
| | aa45179 | 16, 12, 15 | 47, 27, 32 | 36, 18, 25 |

A quarter of an hour earlier, f128536 had 54, 32 and 89 at the lower load on the same machines, and the bare PUT 39, 26 and 61. So 37 against 82 is within
what one build shows. The hosts withheld 0 to 50% of a machine's CPU time, and that changed from minute to minute.

| Wait, in two runs at the higher load | p50 | p99 |
|---|---|---|
| PUT at the client | 15, 13 | 36, 26 |
| Bare PUT | 10, 9 | 26, 23 |
| TCP round trip of 100 bytes | 2.4, 1.9 | 10, 8 |
| Quorum of bodies | 4.4, 3.4 | 12, 9 |
| Of that, the body's queue, write, sync and index | 0.9, 0.6 | 5.9, 4.4 |
| Commit of the reference | 6.9, 5.1 | 20, 14 |
| Of that, the log's sync | 0.6, 0.4 | 4.4, 3.4 |
| Of that, apply | 0.1 | 1.1, 0.9 |
| Lateness of a goroutine's timer | 0.1 | 2.1, 1.6 |

| Suspect | Finding |
|---|---|
| Flushes and compactions | About 60 and 300 ms in the background. There was no write stall, and the slowest log sync took 17 ms. |
| Segment creation | At most 5.4 ms. |
| Garbage collection | A cycle every 12 to 25 s, with pauses of up to 3 ms. |
| Mutexes | 12 ms in all in an execution trace of 6 s. |
| Repair of copies in flight | No repair bytes. |
| The processor adjuster | Inactive on four cores. Eight or two processors gave 532 and 976 against 491 and 501 on the nine machines, one run each. |
| TCP pacing | CUBIC instead of the machines' BBR gave 36 and 40 against 36 and 26. Dropped. |
| Log truncation, the scrub | Not measured: the runs had no truncation, and the scrub had no timer of its own. |

## With a weak machine

One of the nine needed two to three times the CPU time for the same work, and others lost up to 65% of theirs to the host. PUT p99 was 491 ms: the weak gateway's
median was 238, and the others' 13 to 22. The bare PUT alone, at the same rate and without S3 load, had a p99 of 622.

1. **It often kept its leaderships.** Its probes took 20 to 100 ms, and the limit for a late one was 60 to 200. For 25 s only three of six peers found it slow, and a
   proposal there took 61 ms at the median. A node is now slow too if most probes queue for 4 s. It keeps its copies, which would cost it as much as repair.
2. **The generator gave it a full share of the clients,** which the documented proxy does not. With `--least-busy` it got 3 to 5% of them instead of 14%.

| Seven servers with the weak one, two runs | PUT p90 | PUT p99 | p99 within the other gateways | Proposals on the weak node |
|---|---|---|---|---|
| Rotation, before | 187, 163 | 387, 357 | 262-307, 94-110 | |
| Rotation, with the queueing verdict | 166, 265 | 350, 808 | 126-156, 288-666 | |
| Least busy, before | 153, 78 | 290, 182 | 246-287, 134-151 | 4,411, 2 |
| Least busy, with the queueing verdict | 53, 76 | 163, 182 | 103-126, 124-134 | 112, 124 |

The verdict gains only where the older rule misses the node, which was in the first run. The 808 includes a stall of 2.2 s of another machine's disk.
While the weak node is a follower, its shards wait for both other replicas. In one run p90 rose from 27 to over 100 ms on all gateways after 22 s, without a rebuild,
when a second machine's bare round trips and syncs became slow. The rise after the 12th second in `rebuild-on-90-machines.md` may be the same; that was not tested.

## Faults at the higher load

Six servers, clients on five of them, PUT latency. A fault lasts 15 s. No request failed or was retried.

| Fault | p99 before | p99 from the fourth second | p99 of the whole fault | Its p99.9 |
|---|---|---|---|---|
| Link at 100 Mbit/s with 100 ms of delay | 55, 45 | 76, 98 | 209, 203 | 746, 624 |
| Disk at 50 IOPS and 5 MiB/s | 60, 91 | 68, 102 | 155, 270 | 1078, 1144 |
| One core, shared with 24 busy loops | 41, 36, 72 | 54, 109, 81 | 171, 161, 92 | 454, 611, 458 |
| Stopped 95% of the time, for 2 s in 5 | 32, 52 | 38, 54 | 140, 77 | 415, 776 |
| Paused for 5 s, then 3 s more | 45, 58 | 224, 76 | 228, 100 | 403, 472 |
| All packets lost, then killed | 45, 51 | 53, 80 | 57, 87 | 399, 391 |

The goals are 1.5 times the p99 before, and a p99.9 of 700. The first second decides the last two columns: a verdict takes 1 s of late probes, and the node leads a sixth
of the shards. After it, p50 is about a fifth higher, and single seconds vary as much as before the fault. After one pause, p99 rose to 287 ms around the node's return; the cause was not found.

## Saturation

512 closed-loop writers and 512 readers of 4 KiB, 80% overwrites, six servers.

| Build | Duration | PUT/s | Verdicts by queueing | By silence | Elections | Slowest request |
|---|---|---|---|---|---|---|
| With the queueing verdict | 10 min | 4,090 | 15 | 14 | 102 | 6.6 s |
| And more evidence while the tolerance exceeds 150 ms (kept) | 4 min | 4,430 | 0 | 6 | 26 | 3.2 s |

No request failed, but **the goal of no election is missed.** A queue was expected to move between nodes within seconds; it stayed on the one that lost the most
CPU time. The threshold comes from the same data: every verdict of the first run had a tolerance above 150 ms, and those examined against the weak one of seven were below 130.
The weak machine was not measured again with it. Its price is that a silent node of a saturated cluster is found after up to 700 ms instead of 350.

The six remaining verdicts are two stalls of one node for over 450 ms, while no bare round trip exceeded 74. So the stall is in the process or on its connection.
Its cause, and that of the slowest requests, was not found.

## Pebble's background jobs

The statistics job did spin while a table gave I/O errors, and so did a flush: 1,000 attempts without a pause in a test. Sleeping in the `BackgroundError` event
would hold the database's mutex, so the file system delays a table's error by 100 ms instead.
