# The performance figures of cluster versions 1 to 3

This was the manual's page on performance until cluster version 4. "Now" is the commit that a section names, and at the latest ff7e82e.

## Hardware and method

Shared virtual machines with 32 AMD EPYC cores, 125 GiB and one virtual SSD (ext4). All nodes and the load generator
share them. Settings are the defaults: syncs, hashes, MD5 ETags and peer TLS. Bodies are incompressible, 64 to 256 KiB
unless stated, and every answer is checked; none was wrong. Commit 9950832 is the first working version, and
f128536 the previous release. A cell lists each run, or gives the median and the range of three.

The disk is the largest source of error. Its write limit ranged from 800 to 3,100 MiB/s between machines and hours.
After about 26 GB in a burst, the host limits it to 350-470 MiB/s for seconds. Compare figures only within a row.

## Healing

A ratio is client latency during the rebuild over that of the same load before it. The promise is at most 2.
Each row lists the runs of `kavrel-bench heal --settle 40s --scenario NAME` on one machine. A control (`--control 25s`) has no fault, and alternates
with the row above it. No request failed.

| Scenario | Commit | Healed, s | PUT p50 ratio | PUT p99 ratio |
|---|---|---|---|---|
| `wiped-node --objects 15000 --put-rate 500 --no-refill` | 4fec9d3 | 15, 18, 12, 26, 102 | 1.05, 1.24, 1.01, 0.93, **50** | 1.21, 1.47, 1.21, 1.49, **441** |
| Its control | 14ee8c3 | | 0.98, 1.05, **2.38**, 1.00, 1.00 | 1.24, 1.12, 1.93, 0.98, **4.49** |
| The same rebuild with `--dir /dev/shm --settle 5s` | e5432b0 | 11, 12, 13, 12, 11 | 1.00, 1.01, 0.96, 1.04, 0.95 | 1.26, 1.16, 1.24, 1.27, 1.32 |
| `single-replica --objects 50000` | 06197c0 | 25, 21, 21, 24, 21 | 0.99, 0.99, 0.98, 1.00, 0.99 | 1.82, 1.02, 1.04, 1.04, 1.07 |
| `overflow --put-rate 2000 --outage 20s` | 14ee8c3 | 32, 36, 35, 31, 32 | 0.93, 0.93, 0.89, 0.88, 0.95 | 1.09, 1.16, 1.07, 0.91, 1.13 |

`single-replica --dir /dev/shm --no-refill --settle 1s --baseline 5s` heals 300,000 bodies in 33.5 and 34.0 s, at PUT p99 ratios of 1.37 and 1.26, and in 73 s on a starved host.
The table's rows had a repair rate of 400 MiB/s. With that, alternating runs took 43.0 and 42.8 s, and over 108 s on the starved host.

The host withheld 18 cores in the first row's last run. That row varies with the machine: [other series](bug-rebuild-exceeds-latency-bound.md#later-series) missed
the promise in none of three runs and in four of five. Its load alone writes 500 MiB/s, [with the zeros](../docs/storage.md#files), which exceeds the host's sustained limit.

**All other rebuild figures, here and under [scale](../docs/scale.md), predate [pacing by commit latency](../docs/architecture.md#rate).** Rebuilds under write load now take longer.
Eight of 31 rebuilds of commit 00b8771 on separate machines exceeded the promise, as did one of five control runs. No request failed.
`journal/rebuild-matrix.md` has every run, also those at lower repair rates.

### Rebuilds

Four-core virtual machines with a tunnelled network, under `kavrel-bench load --fault-at`. Their hosts withheld up to three cores, most in the second row.
The time runs from the fault to `wait-healed`. Ratios cover the shards that rebuild, and are the higher of PUT's and GET's.

| Case; PUT/s, GET/s | Bodies | Healed, s | MiB/s | p50 ratio | p99 ratio | In the slowest 5 s |
|---|---|---|---|---|---|---|
| Three machines, one shard, 1 Gbit/s, 32 KiB; 300, 300 | 300,000 | 116, 109, 101 | 80, 86, 93 | 0.82, 1.20, **3.27** | 0.79, 1.31, **3.11** | 1.68, **2.03, 4.87** |
| Six machines, 1 Gbit/s, 64-256 KiB; 300, 300 | 30,000 | 26, 26, 25 | 180, 180, 191 | **2.13, 2.01**, 1.53 | **2.26**, 1.49, **2.73** | **15**, 1.91, **4.54** |
| Six machines, no caps, 64 KiB; 400, 200 | 39,000 | 5.8, 8.8, 10.8 | 422, 275, 226 | 1.87, 1.28, 1.42 | 1.76, 1.18, 0.94 | **2.57**, 1.32, 1.12 |
| The same; one of three body directories is lost | 10,000-29,000 | 3.6, 3.6, 9.6 | | 1.35, 0.95, 1.02 | 1.52, 1.30, 0.98 | 1.52, 1.30, 0.98 |
| The same; two of twelve nodes lose their bodies | 39,000 | 14, 12, 10 | 177, 197, 243 | 1.24, 1.49, 1.42 | 0.86, **2.24**, 1.45 | 0.93, **2.28**, 1.93 |
| Six machines, `repair-rate` of 25 MiB/s; 128 closed-loop writers, 200 | 30,000-35,000 | 21, 21, 22 | 90, 106, 99 | 1.16, 1.37, 1.26 | 1.16, 1.17, 1.36 | 1.60, 1.49, 1.56 |

- In the first row, repair takes 75%, 80% and 86% of what clients leave; the goal is 85%. A run capped at 100 MiB/s had a p99 ratio of **7.24**.
- The second row misses its goal of 20 s. Its first run includes a refill with a p99 ratio of **4.91**; three refills on other profiles were below 1.
- In the fifth row, every chunk had two copies after 13-21%, 27-51% and 39-59% of the heal. The goal is 20%.
- In the last row, no node uploaded more than 24.9 MiB in a second.

### Three nodes on one machine

Each is `kavrel-bench heal --scenario NAME` with one disk. `bad-source` pauses and kills a source, and `overflow` includes the resumed node's snapshots and restart.

| Scenario | Cores | Healed, s | p99 ratio |
|---|---|---|---|
| `single-replica --objects 50000` † | 32 | 7.7, 6.4, 6.7, 8.0 | 0.24 (disturbed baseline), 1.55, 1.35, 1.42 |
| `single-replica`, 250,000 bodies, `--delete-wiped` † | 32 | 42, 41, 46 | **10.7, 7.9, 11.0** |
| `single-replica`, 180,000 bodies | 32 | 23 | 1.60 |
| `bad-source --objects 12000 --put-rate 100 --get-rate 100` † | 4 | 12, 21, 10 | **22, 2.8, 40**; p50 up to **2.8** |
| `overflow --put-rate 700 --outage 100s` † | 4 | 14, 8.5, 8.0 | **37, 4.9, 42**; p50 up to **5.0** |
| `overflow --put-rate 2000 --outage 100s` † | 4 | 37, 44, 48 | **24, 8.8, 14**; p50 up to **4.2** |

† These precede commit 418356e, with which repair yields when the log's disk stalls. `journal/shared-disk.md` has the first three rows.

### Fixed cost and spreading

| Case | Wipe to `wait-healed` |
|---|---|
| Nearly empty shards on the simulated clock, 1 ms round trips (`go test ./test/scenarios -run RebuildTimeline -v`, 120 runs) | 0.04 to 0.10 s idle, 0.15 to 0.25 s at 500 PUT/s |
| Six four-core virtual machines with 1 Gbit/s links, 60,000 objects of 64 to 256 KiB, no client load, one run | 10.8 s; the five sources' links need about 8 |

## Capped disks

The method is that of the [rebuilds](#rebuilds). Each of six body disks is capped at 400 IOPS and 200 MiB/s in each direction, has no seeks
and runs ext4 without a journal; metadata is on tmpfs. No request failed, and no p50 ratio exceeded 1.45.

| Objects stored; PUT/s, GET/s | Healed, s | MiB/s | p99 ratio | In the slowest 5 s |
|---|---|---|---|---|
| 77,000 and 88,000 of 64-256 KiB; 80, 160 | 29, 33 | 207, 213 | 1.32, 0.82 | 1.71, 1.17 |
| 2,400 of 4 MB; 16, 24 | 14, 11, 11 | 319, 425, 429 | 1.56, 1.80, **2.31** | **2.10**, 1.91, **2.35** |
| Three nodes, so one receiver: 1,200 of 4 MB; 8, 12 | 32, 32, 31 | 142, 143, 145 | **2.13**, 1.40, 1.07 | **4.41, 3.80, 5.69** |

Small bodies meet their goal of 140 MiB/s. The single receiver gets 84 to 86% of what clients leave, against a goal of 85%. With 4 MB bodies, p99 is from a few
hundred requests at most. The last row and the next table are from earlier builds, in `journal/capped-disks.md`.

| Writes | Now | Previous release | Goal |
|---|---|---|---|
| 128 closed-loop writers, MiB/s per disk; 162 without a cap | **144, 132, 125, 151** | 118, 102 | 160 |
| Device writes per synced batch at 80 PUT/s, with the flush | **3.1-3.5** | 4.0-4.3 | 2 |
| The same on ext4 with a journal, on a loop device | 2.3-2.7 | 3.0-3.1 | |

## Throughput

```sh
bench/compare.sh kavrel /mnt/disk put-latency put-4k put get-zipf    # or ceph, seaweedfs, garage, minio
```

Cluster version 3 against version 2, in alternating runs of
`kavrel-bench throughput --workloads put-latency,put,get-uniform --duration 4s --settle 1s --objects 8000` on an otherwise idle machine:

| | Commit 1d27b62 | Commit e5432b0 |
|---|---|---|
| PUT p50 at 500 PUT/s, ms | 3.1, 3.2, 3.2, 2.8, 3.2 | 3.9, 3.9, 3.8, 4.1, 4.4 |
| PUT/s | 4,979, 4,876, 4,989, 5,204, 4,532 | 4,833, 5,006, 4,818, 4,310, 4,265 |
| GET/s, uniform | 17,828, 17,350, 20,072, 16,722, 16,971 | 19,776, 20,218, 18,273, 18,751, 18,748 |
| The [rebuild on tmpfs](#healing) after each run: healed, s | 2.9, 1.3, 1.2, 1.2, 1.3 | 11 to 13 |
| Its PUT p99 ratio | 2.2, 6.2, 3.5, 3.4, 5.2 | 1.2 to 1.3 |

Six nodes on tmpfs, in alternating runs of 5 s with 20,000 objects, at commit 418356e. Other work disturbed Ceph's third run.
The command was `DURATION=5s OBJECT_COUNT=20000 bench/compare.sh STORE /dev/shm get-zipf put`.

| | Kavrel | Ceph 16.2 | Goal |
|---|---|---|---|
| PUT/s | 6,246, 6,389, 5,949 | 2,447, 2,143, 1,462 | 5x missed |
| GET/s, Zipf | 32,492, 37,832, 31,611 | 10,941, 10,318, 6,079 | 3.5x missed in the first run |

Saturated, an uncached GET takes 75 to 89% of the CPU time of f128536. A PUT takes 90 to 93%, and its p50 on separate machines is unchanged.
The goals were 60% and 70%. Kernel I/O and cryptography are 58% of a PUT and 41% of a GET.

The other figures of this section precede f128536: the comparison ran commit 1531d40. [Uploads](#uploads) and
[downloads](#downloads) compare the present CPU cost with that of f128536.

Six nodes of each store, in three rounds of changing order, on a disk that wrote 840 to 1,320 MiB/s. Runs last 10 s, or 5 s on
tmpfs, so they understate the cost of metadata compaction. Kavrel's repair backlog stayed at zero. The table was measured with an
independent load generator and start scripts. The command itself gave 1.6 times Ceph for PUT, 4.3 for 4 KiB and 1.8 for GET.
Peers show the median, and `journal/peers.md` has each run.

| Peer | Durability |
|---|---|
| Ceph 16.2 | three synced copies |
| SeaweedFS 4.18 | three copies in synchronous files, metadata in etcd, one master |
| Garage 2.2 | three synced copies; its GET row was loaded without metadata syncs |
| MinIO 2025-01-20 | four data and two parity shards: half the bytes, and no sync of the directory |

![Throughput over the best peer's](../docs/images/throughput.svg)

| Workload | Kavrel 1531d40 | Kavrel 9950832 | Ceph | SeaweedFS | Garage | MinIO | Over the best | Goal |
|---|---|---|---|---|---|---|---|---|
| PUT/s, disk | 2,042 (2,040-2,170) | 1,209 (1,096-1,403) | 1,167 | 1,009 | 97 | 436 | 1.75x | 2x missed; the disk is the limit |
| PUT/s, tmpfs | 6,111 (5,778-6,357) | 5,417 (5,327-6,330) | 2,357 | 2,192 | 1,196 | 2,448 | 2.5x | 2x met; 15,000 missed |
| Its CPU-ms, all nodes | 4.1 (3.9-4.2) | 4.7 (4.2-5.0) | 10.9 | 12.2 | 15.8 | 11.5 | 2.7x | 1.5 missed |
| PUT p50 at 500/s, ms | 6.7 (6.4-8.1) | 8.2 (7.2-8.6) | 20.1 | 34.3 | not run | 25.9 | 3.0x | 4 missed |
| PUT p99 at 500/s, ms | 21.9 (11.1-24.8) | 20.6 (20.2-252) | 41 | 91 | not run | 1,447 | 1.9x | 10 missed |
| PUT/s of 4 KiB, disk | 10,692 (8,322-11,355) | 8,621 (8,352-8,804) | 2,711 | 1,670 | 101 | 556 | 3.9x | 10x missed |
| PUT of 4 MiB, disk, MiB/s | 399 (356-418) | 249 (221-280) | 262 | 313 | 161 | 409 | 1.0x | at the disk's limit |
| PUT of 4 MiB, tmpfs, MiB/s | 1,153 (1,120-1,205) | 1,267 (1,110-1,271) | 667 | 815 | 823 | 2,254 | 0.5x | 2x missed |
| GET/s, Zipf | 19,118 (19,068-24,567) | 13,991 (11,487-16,036) | 9,142 | 8,314 | 5,387 | 3,178 | 2.1x | 3x missed |

Against the best peer with three copies, 4 MiB objects are 1.3 times as fast on disk and 1.4 times on tmpfs. The Zipf reads
of 40,000 objects start with empty caches and keep the disk near its read limit.

| Against the hardware | Result | Goal |
|---|---|---|
| PUT, share of the disk's limit for three copies | 85%, 97%, 76% | 85% met in two runs |
| PUT of 4 MiB, the same | 104%, 114%, 99%; the limit moves between its measurements | 90% met |
| Uncached GET, share of the disk's read limit | 62%, 74%, 42% | 80% missed |
| Twice the peak load, `--memory 512MiB`, one run | goodput 103% of the peak in 411 MiB; 29% of requests got a 503; the backlog rose from 269 to 1,310 bodies | met, but not sustainable |

## Uploads

```sh
kavrel-bench media --workloads slow-uploads --duration 36s --dir /dev/shm    # also with --rebuild
kavrel-bench media --workloads cpu,put-latency,refusal --dir /mnt/disk
```

All load goes through one gateway of six nodes, which share an otherwise idle machine with the clients. Each figure of a list is one run.
"Separate" means six four-core virtual machines and a client on a tunnelled network. Rows marked * ran on a busy 32-core Intel machine and its disk.

| Uploads of 2-4 MB at 50-200 KB/s, beside some of 50 MB | Failed | Peak memory of 2,048 MiB | Fast PUTs' p99, ms | Over that alone; goal 1.5 |
|---|---|---|---|---|
| 5,000, tmpfs, 538 MiB/s | 0 of 12,597 | 1,854, 1,787, 1,876 | 231, 6.5, 6.0 | **29, 1.56, 1.82** |
| The same during rebuilds | 0 of 12,540 | 2,017, 1,921, 1,971 | 399, 15, 32 | **80, 3.9, 7.8** |
| 5,000 with `--duration 100s --nodes 1`, since three copies exceed the tmpfs | 0 of 48,932 | 1,929, 1,938, 1,938 | 247, 15, 12 | **57, 5.7, 2.8** |
| 400, separate, on busy hosts, without 50 MB uploads | 0 of 1,691 | | 2,945, 231, 146 | **12.5, 3.1, 2.3** |

The p99 goal is missed. On separate machines, a second cluster that gets no slow uploads slows as much, so the wait is in the
shared links and cores. Even flows of about the same volume, without any replication, gave ratios of 2.1 and 1.4.

| | f128536 | Now | Goal |
|---|---|---|---|
| CPU-ms per PUT of 4 MB, disk | 54, 42, 46 | 29, 28, 28 | 75% met: 53%, 66%, 61% |
| The same on tmpfs | 111, 49, 48 | 39, 38, 35 | missed in one run: 35%, **77%**, 74% |
| PUT of 4 MB at 1 Gbit/s, over its transfer and one small PUT * | | 1.38, 1.41, 1.37 | 1 missed |
| The same during rebuilds * | | 1.57, 1.52, 1.63 | 1 missed |
| Bytes sent before a refusal with `Expect: 100-continue` * | the whole body | 0, 0, 0 | 0 met |

## Downloads

```sh
kavrel-bench media --workloads video --duration 15s --dir /dev/shm    # also with --rebuild
kavrel-bench media --workloads cpu,range,first-byte --dir /mnt/disk
```

The machines are those of [uploads](#uploads). Each stream takes 500 KB/s.

| | f128536 | Now | During rebuilds | Goal |
|---|---|---|---|---|
| 5,000 streams: share of the offered rate | 17%, 22%, 20% | 100% in each run | 97%, 99%, 100% | met, nearly so in rebuilds |
| Failed requests | about 49,000 per run | 0 | 0 | met |
| Disk bytes per byte sent | 4.23, 4.15, 4.09 | 1.08 in each run | 1.09 in each run | 1.2 met |
| p99 of small GETs beside them, ms | 3,558, 3,534, 3,546 | 36, 28, 33 | 85, 22, 21 | |
| Peak memory of 2,048 MiB | 1,036, 1,030, 914 | 1,662, 1,839, 1,901 | 1,573, 1,815, 1,763 | met |
| Uncached range of 64 KiB: disk bytes per byte * | 61 | 2.12 in each run | 2.13, 2.14, 2.12 | 3 met |
| First byte of 4 MB over that of 64 KiB * | | **1.64, 1.55, 1.73** | 0.75, 0.68, 0.81 | 1.5 missed |
| CPU-ms per uncached GET of 4 MB, disk | 11.2, 10.3, 11.4 | 6.5, 6.9, 7.0 | | 60% missed: 58%, **67%, 61%** |
| The same on tmpfs | 11.2, 10.2, 10.2 | 8.7, 8.2, 6.9 | | missed: **78%, 80%, 68%** |

About half of a GET's CPU time is in the kernel's sockets. On eight cores, which 5,000 streams saturate, they got 50% and 64% of
their rate without an error, and small GETs beside them had a p99 of 105 and 120 ms.

## Failover

`kavrel-bench failover --dir /dev/shm --peak-duration 2s --duration 5s` fails one of six nodes at 70% of the peak load.
Clients do not retry. The goal is no failed request, and none slower than 1 s after a kill. A pause is under [slow nodes](#slow-nodes).
These figures date from commit 291de50, which precedes f128536.

| Bodies | PUT/s | Kill: failed, slowest | Goal |
|---|---|---|---|
| 4 KiB, two runs | 10,200-14,700 | 0, 44-67 ms | met |
| 64-256 KiB, three runs | 5,000-6,500 | 0, 125-268 ms | met |

A virtual machine whose host takes back free memory may fill a tmpfs at only 2 GiB/s, which is 4,400 such PUTs a second.
A higher load then gets 503 SlowDown. For the second row, a large file in the tmpfs was written beforehand and deleted
piece by piece during the run, which keeps the pages resident.

## Slow nodes

Six four-core virtual machines hold 48 shards. `kavrel-bench load --put-rate 600 --get-rate 600` sends 64-256 KiB through
five of them, and the sixth gets the fault. Each cell lists its runs as PUT/GET in ms. "During" covers 13 to 23 s from the
third second of the fault, and the goal is twice the p99 before it. No request of this release failed or was retried in these periods.

| Fault | p99 before | p99 during | f128536 during | Goal |
|---|---|---|---|---|
| Link at 100 Mbit/s with 100 ms of delay | 34/24, 38/24, 41/30 | 37/22, 46/29, 50/33 | 2,390/3,453 | met |
| Disk at 50 IOPS and 5 MiB/s | 41/27, 36/28, 36/25 | 56/33, 38/24, 51/33 | 3,777/62 | met |
| One core, shared with 24 busy loops | 22/14, 25/17, 30/18 | 25/14, 25/14, 37/23 | 3,319/1,791, 3,891/3,419 | met |
| Flapping: stopped 95% of the time, for 2 s in 5 | 26/16, 23/15, 36/22 | 40/30, 23/13, 168/146 | 320/160, 824/407 | missed in one run |

In the missed run p50 doubled too, although every peer avoided the node from 1.1 s on. The cause was not found.
In the first two seconds the slowest request took up to 1.7 s.

A pause of 3 s delayed the slowest request by 571, 490 and 506 ms, against a goal of 700. With f128536 that was 1,573 and 1,639 ms.

At the load per node of 15,000 PUT/s on 90 machines, p99 from the fourth second of these faults was 1.0 to 3.0 times the usual one, and once 5.0 after a pause.
PUT p99.9 was 0.4 to 1.1 s. The goals of 1.5 and 0.7 s are missed, mostly because detection takes up to a second.

Four minutes with 512 closed-loop writers and 512 readers of 4 KiB caused 26 elections; the goal is none. Probes stalled for over 450 ms
during garbage collection. `journal/tail-latency.md` has these runs.

## Bottlenecks

1. **Healing ends with its slowest receiver,** and each receiver is bound by the delay that it may add to a round trip.
2. **CPU per byte.** MD5, BLAKE3, AES and the kernel's copies for sockets and files dominate the cost of a large body.
3. **Syncs of small writes.** A synced batch still takes [about three device writes](#capped-disks), where two would do.
