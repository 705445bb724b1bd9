# Where the time goes in a fragment rebuild and in a transition

## Before

`kavrel-bench coding` with 12 nodes in six zones on one tmpfs, 8+4 and objects of 4 MB, on a 32-core AMD EPYC virtual machine. A temporary build logged the start and duration of each step.
CPU time is from `perf record -g` of all nodes, by the frames of each sample. The runs of this section have 560 objects and a busy machine.

| Beside 50 GET/s and 500 PUT/s | Rebuild of one node, 248 MiB | Transition, 1.9 GiB |
|---|---|---|
| Time | 3.6 s | 51 s |
| The same without clients, so without pacing | 0.7 s | 2.3 s |
| 50%, 90% and the last of the fragments or stripes | 2.0, 3.1, 3.4 s | 25, 43, 51 s |
| Mean time of one | 957 ms | 4,450 ms |
| Waiting for the pacers | about 830 ms: the slowest of 8 sources, whose mean wait is 116 ms | 3,944 ms for the slow start, and about 250 ms in the steps |
| Sending; computing; disk | 65, 23, 11 ms | 120, 123, 21 ms |
| Why the last were last | sources at the pacer's longest wait of 1 s | leaders whose slow start had been halved twice, to 4 MiB/s |

**The transitions that timed out had not stalled.** Every leader kept committing stripes, and none waited longer than its admitted rate requires: 11 s for 46 MiB at 4 MiB/s.

| CPU-seconds per GiB | Restored | Coded |
|---|---|---|
| Sockets: send, receive | 3.9, 1.7 | 1.4, 0.8 |
| tmpfs: read, write, free | 2.2, 0.7, 0 | 1.0, 1.2, 0.7 |
| BLAKE3 | 2.7 | 1.6 |
| Reed-Solomon | 1.2 | 1.0 |
| A copy of each response into the socket's buffer | 0.8 | 0.1 |
| Page faults of new buffers | 1.1 | 2.2 |
| Scheduler and the rest | 3.8 | 1.6 |
| Sum | 18.1 | 11.6 |

The copy into the buffer is the only part of the sockets that Kavrel can remove. Two fifths of a send are the kernel's zeroing of new socket pages.

## Changes, and the gain of each

| Change | Gain by itself |
|---|---|
| A decode hashes its sources only if its result is wrong | With the next row, `BenchmarkCoding/rebuild` fell from 4.2 to 6.0 to 0.9 to 1.1 CPU-s/GiB on a busy machine. A corrupt source now costs a second set of reads. |
| Encoding and decoding pass over all sources together | Reed-Solomon fell from 0.9 to 0.3 CPU-s per coded GiB in one profile each. The library's `DecodeIdx` now computes parity too. |
| A repair response above 1 MiB is not copied into the socket's buffer | its 0.8 to 1.0 CPU-s per restored GiB left the profile |
| Decoders and sources are chosen by their recent latency times their pending calls | With one slow holder of five, 5 or 6 of 100 simulated decodes wait for it, where chance gives 75. No byte is read twice, as it would be with a hedge. |
| A node with clients starts decodes that are not urgent at 16 MiB/s, like new stripes | the second comparison below |
| The first stripe after idleness has a random delay | A stripe had on average 2.7 and up to 10 others start within 50 ms, and now has 0.4 and up to 2, in one run each. **Its effect on latency was not measured.** |

The parity check is unchanged: it hashes every stored fragment and every decoded member.

## Full size

`kavrel-bench coding --shards 24 --objects 3000 --put-rate 500 --duration 6s --dir /dev/shm` on an idle machine of the same kind, three alternating runs of each build. The builds logged their steps, and skipped the
phases that are not shown. The wiped node had 1.35 GiB of fragments. Its rebuild without clients followed a restart of all nodes, and includes its copies of 4 KiB.

| The first four changes | Before | After |
|---|---|---|
| Coding without clients, MiB/s; ingest was 2,360 to 2,510 | 2,222, 2,062, 1,056 | 2,681, 1,132, 2,753 |
| Its CPU-s/GiB | 14.1, 15.3, 14.8 | 11.8, 11.7, 10.4 |
| Rebuild without clients, MiB/s | 783, 803, 800 | 964, 933, 949 |
| Its CPU-s/GiB | 32.7, 32.2, 32.1 | 26.2, 26.3, 27.3 |
| Rebuild with clients, MiB/s | 401, 175, 270 | 659, 700, 594 |
| Its p99 of GET; PUT in ms, against 12 to 14; 4 to 5 | 34, 29, 41; 13, 10, 12 | **44, 48, 56; 15, 18, 20** |

**The faster rebuild broke P4 further,** because waiting for the slowest node had been its real limit. No pacer lowered its rate in those six rebuilds: a node has only about 85 commits in 2 s, and the preload's windows were probably still among the usual ones.
A model of one node [shows the latter](../internal/repair/pace/known_burst_test.go). So the second comparison had 18 s of clients after the preload, then 18 s of coding with `--steady-clients`, the rest without clients, and 4 s with the node down.

| The slow start of decodes | Before | After |
|---|---|---|
| Rebuild with clients, MiB/s | 793, 619, 830 | 251, 250, 246 |
| p99 of GET; PUT in ms | 51, 41, 48; 18, 18, 20 | 26, 27, 29; 9.3, 8.4, 9.0 |
| The same with the node down and no repair | 27, 31, 20; 5.8, 7.0, 6.2 | 27, 28, 25; 6.2, 6.4, 6.4 |
| The same with all nodes and copies | 14, 14, 13; 4.6, 5.0, 4.5 | 13, 14, 13; 4.2, 5.2, 4.4 |
| p50 against the last | 1.8 to 2.4 times | 1.1 to 1.25 times |

Those rebuilds ended after 5.5 s, **while the rate was still growing.** No run shows where a long one settles.

The transitions of all six runs coded 153 to 204 MiB/s in their first 18 s, at a p99 of **2.7 to 4.4 times** for GET and **3.5 to 4.4 times** for PUT. The earlier 2.04 came from one run whose clients began in the middle.
That rate needs only two cores. But most leaders had committed exactly the same number of stripes: they find the rule at the same tick of the wall clock, and have the same rate. That led to the random delay.

### Where the time goes now

| | Rebuild alone | With clients | Transition alone | With clients |
|---|---|---|---|---|
| Bytes | 1.35 GiB | 1.35 GiB | the first 5 to 6 GiB | 2.8 GiB |
| Limit | 0.27 s | | 0.55 s | |
| Time | 1.4 s | 5.5 s | 2.3 s | 18 s |
| 50%, 90%, last | 0.7, 1.2, 1.3 s | 3.2, 5.0, 5.4 s | 1.2, 2.1, 2.4 s | 14.4, 17.8, 18.4 s |
| One fragment or stripe, mean | 73 ms | 304 ms | 480 ms | 2,365 ms |
| Waiting for the slow start | 0 | 202 | 0 | 2,196 |
| Sending, and waiting for the slowest of the transfers | 48 | 90 | 223 | 88 |
| Computing | 16 | 7 | 163 | 48 |
| Disk | 9 | 4 | 25 | 16 |
| Cores in use | 24 | | 31 | |
| Why the last were last | no tail | no tail | no tail | four leaders had 2 or 3 stripes, and the others 9 to 13; eight nodes had a violation |

Each column is the first run of its build. The steps overlap, and their parts are differences of means. The limit counts each copy by the kernel at 0.21 CPU-s/GiB, which is what a receive cost, and each hash at 0.2, on 32 cores.
A restored byte has 25 copies, two hashes and 0.6 of arithmetic, or 6.3 CPU-s/GiB. A coded byte has 8.6 copies, 4.8 hashes and 0.3, or 3.1.

## What stands in the way

| Goal | Measured | Obstacle |
|---|---|---|
| Twice MinIO's 116 MiB/s, within P4 | 2.1 to 2.2 times; p99 is 0.9 to 1.5 times that without repair, and 1.6 to 2.2 times that with all nodes | Met narrowly. MinIO was not run again. At 600 MiB/s the rebuild takes half of the cores that 12 nodes and the clients share, and p99 triples. |
| 200 TB in 12 hours | 26 hours at the 180 MiB/s that each source sent beside clients; 7 at the 690 without | K bytes cross the network for each restored one, and only another code would change that. A source needs 400 MiB/s, which took 1.3 cores. The arithmetic also needs the slots to move to at least five nodes: one that keeps them all stored 950 MiB/s, which is 56 hours. |
| 3 CPU-s per coded GiB | 10.4 to 11.8 | The limit above is 3.1, with every pass that P6 needs. On tmpfs and loopback the kernel's sockets and pages alone took 5.1. Direct I/O and a real network would move some copies to DMA, which was not measured. |
| Coding as fast as ingest | 1.1 times in two runs and half in one, without clients; 153 to 204 MiB/s in the first 18 s with them | The slow start needs 17 s of doubling to reach ingest, and one violation costs 30 s. At the rate of ingest, coding takes 31 of 32 cores, so it cannot also keep P4 on this machine. |
| 1.6 bytes per byte after deletes | 1.631, not measured again | [100 MiB of ballast and logs](coding-measurements.md#space) on a node with 0.9 GB of live bytes. With 2 GB of live bytes before the deletes, the same parts give 1.593. |

**Not explained.** One run of each build coded at half the rate: its stores waited up to 6 s during the first 3.6 s. A pacer whose rate was left low by the preload would do that, because it forgets only after 5 s of work.
And beside clients, 1% of the decoded fragments took about 0.6 s to return. The rate that the backfill of the small copies sets on the same connection is the suspect.
