# The pacer on capped disks and links

[The question](pace.md#questions-for-separate-machines) was whether a rebuild keeps p99 within 2 in every 5 s where a disk or a link is the limit. One machine cannot cap either.

## Method

Commit 1d2ab20 ran on six virtual machines with four cores and 48 shards, with default settings and the metadata on tmpfs. A seventh sent open-loop load through five of them,
with `kavrel-bench load --fault-at`, and the sixth was wiped. Page caches were dropped before the runs on disks. Their network is a tunnel with a round trip of 3 ms, and the caps model no seeks.
The lost replicas were rebuilt on several nodes, so this is not yet the case of one receiver, and no rate here shows the share of one device. Keys were not read back afterwards. No request failed or was wrong.

| Caps; bodies; PUT/s, GET/s | Lost bodies | Healed, s | MiB/s | p99 ratio, PUT and GET | That of the slowest 5 s | Median error of the estimate |
|---|---|---|---|---|---|---|
| 400 IOPS and 200 MiB/s; 64 to 256 KiB; 80, 160 | 16,451 | 26.2 | 98 | 1.21, 1.43 | 1.80, **2.40** | 70% |
| The same cluster, wiped again during its refill | 13,724 | 10.5 | 206 | 1.07, 1.42 | 1.07, 1.62 | 45% |
| And again | 20,328 | 16.1 | 198 | 1.13, 1.23 | 1.42, 1.37 | 32% |
| The same caps; 4 MB; 8, 16 | 1,012 | 9.2 | 420 | 0.94, 1.10 | 1.08, 1.10 | 156% |
| 1 Gbit/s; 64 to 256 KiB; 300, 300 | 19,500 | 19.6 | 156 | 1.05, 0.93 | 1.43, 1.23 | 32% |

The second and third rows, and that with 4 MB, rest on fewer than 300 requests for each percentile. The baseline on the links had one disturbed second; its other seconds had a PUT p99 of 40 to 55 ms, against 45 to 141 in the rebuild.
On the same profiles, f128536 once took 40 s on the disks and 32 s on the links.

## What it showed

- The one miss is the second of the kill, with a GET p99 of 88 ms against 21. Later seconds had 14 to 77.
- The first run ended slowly: its last 800 bodies took 5 s.
- The estimate misses its 25% in all five runs. It was within 13% on tmpfs.
- A repaired GiB cost 5 to 11 CPU-seconds, which includes the tunnel's sockets.
