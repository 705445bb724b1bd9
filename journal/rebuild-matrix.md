# The rebuild matrix

**Problem.** The [repair window](repair-window.md) and the [disk limits](capped-disks.md) were measured on different builds. These runs use one, commit 00b8771.

**Result.** Of 31 rebuilds on separate machines, eight break P4, which allows ratios of 2 at p50 and p99. Thirteen exceed 2 in their slowest five seconds, and one of five
control runs does both. The estimate stayed within 25% in five. No request failed and no answer was wrong; only `bad-source` needed retries, at most seven per run.

**Method.** Four-core virtual machines with a tunnelled network, and one generator per cluster. Hosts withheld 0.1 to 3.0 cores from the most affected server, so ratios are
noisy and a slow baseline can lower them. No older build ran beside these. Baselines last 24 s: 34 and 44 s on capped disks, 14 s at saturation and 10 s on one machine.
Object counts are those at the fault. Each rebuild has a new cluster unless stated. Only the first cluster with capped disks was preloaded without its caps.
Every finished run is listed. One more, of small bodies on capped disks at 100 MiB/s, had no result when the machines were released.

Pairs are PUT, GET, on the shards that rebuild. "Slowest 5 s" and "Refill" are p99 ratios, and the first includes the refill where that was measured. The estimate's error is its
largest between 25 and 90% of the heal. Peak upload is that of any node in one second. A rate in the first column is `repair-rate`, which is otherwise 400 MiB/s.
A count marked * is the peak backlog, since the number of lost bodies is not known.

## Six servers, 1 Gbit/s, 60,000 objects of 64-256 KiB; 300 PUT/s, 300 GET/s

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 29,892 | 26.1 | 180 | 114.9, 89.6 | **2.03**, **2.13** | **2.26**, **2.19** | **12.15**, **15.43** | **4.91**, **4.77** | 14 | 77.2 |
| 2 | 30,056 | 26.2 | 180 | 161.2, 130.8 | **2.01**, 1.93 | 1.49, 1.46 | 1.91, 1.87 |  | 52 | 80.6 |
| 3 | 30,035 | 24.7 | 191 | 104.0, 89.6 | 1.50, 1.53 | **2.68**, **2.73** | **3.30**, **4.54** |  | 59 | 77.1 |
| 100 MiB/s | 29,789 | 23.9 | 196 | 77.2, 64.5 | 1.66, 1.73 | 1.55, 1.49 | 1.87, **2.09** |  | 19 | 79.9 |
| 25 MiB/s | 29,908 | 44.1 | 107 | 119.6, 99.0 | 1.20, 1.26 | 1.33, 1.31 | **2.13**, **2.26** |  | 40 | 24.7 |
| control |  |  |  | 731.3, 506.1 | 0.84, 0.87 | 0.78, 0.90 | 1.06, 1.31 |  |  | 4.8 |

The goal of 20 s is missed, and all three default runs break P4. No node reached 100 MiB/s, so the fourth run is in effect another default one. A server lacked 1.7 to 3.0 cores
throughout. The refill had not ended after 61 s, when the load did. The control followed it, and had a p99 of 731 ms with no rebuild, so the refill's ratio is not repair's alone.

## Six servers, capped disks, 77,000 objects of 64-256 KiB; 80 PUT/s, 160 GET/s

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 38,448 | 29.2 | 207 | 47.4, 36.6 | 1.22, 1.26 | 1.32, 1.18 | 1.71, 1.60 | 0.89, 0.96 | 28 | 77.9 |
| 2 | 44,105 | 32.6 | 213 | 53.9, 40.8 | 0.93, 1.04 | 0.82, 0.77 | 1.17, 0.87 |  | 76 | 85.7 |
| 3, invalid | 14,666* | 5.3 |  | 38.8, 26.6 | 1.32, 1.03 | 1.31, 0.84 | 1.31, 0.84 |  | 43 | 96.4 |
| 25 MiB/s | 41,159 | 55.3 | 117 | 52.9, 43.8 | 0.98, 0.94 | 0.83, 0.72 | 1.32, 1.12 |  | 35 | 24.7 |
| control |  |  |  | 38.5, 33.1 | 0.92, 0.96 | 1.24, 1.17 | 1.55, 1.95 |  |  | 0.0 |

The goal of 140 MiB/s is met in two runs. The first three share a cluster, which grew. By a mistake in the script, the third wipe came during the second's refill,
when the node had few complete replicas. Its ratios are from 27 PUTs.

## Six servers, capped disks, 2,400 objects of 4 MB; 16 PUT/s, 24 GET/s

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1,195 | 14.3 | 319 | 162.8, 252.2 | 1.45, 1.10 | 1.56, 0.97 | **2.10**, 1.32 | 0.87, 0.96 | 124 | 173.1 |
| 2 | 1,206 | 10.8 | 425 | 144.5, 190.9 | 1.39, 1.30 | 1.24, 1.80 | 1.24, 1.91 |  | 54 | 198.8 |
| 3 | 1,187 | 10.6 | 429 | 122.0, 164.4 | 1.31, 1.09 | 0.94, **2.31** | 0.94, **2.35** |  | 54 | 189.6 |
| 25 MiB/s | 1,162 | 38.6 | 115 | 136.1, 145.9 | 0.89, 1.06 | 1.60, 1.80 | **2.50**, **2.31** |  | 78 | 26.0 |
| control |  |  |  | 189.0, 189.0 | 0.91, 0.86 | 0.73, 1.10 | 0.83, 1.76 |  |  | 0.0 |

A default rebuild has only 100 to 200 requests of each kind, so its p99 is about its maximum. The rate is 1.9 to 2.5 times what clients leave of one disk, but at most
half of that of five sources; the goal is 85%. At 25 MiB/s, one sample exceeded the cap by 1 MiB, which is less than one body.

## Six servers, no caps, 78,000 objects of 64 KiB; 400 PUT/s, 200 GET/s

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 38,882 | 5.8 | 422 | 65.2, 46.5 | 1.87, 1.76 | 1.76, 1.24 | 1.93, **2.57** | 0.91, 0.98 | 122 | 185.3 |
| 2 | 38,863 | 8.8 | 275 | 80.3, 67.1 | 1.28, 1.17 | 1.18, 0.88 | 1.32, 0.89 |  | 43 | 206.9 |
| 3 | 39,094 | 10.8 | 226 | 52.9, 43.3 | 1.42, 1.42 | 0.91, 0.94 | 1.00, 1.12 |  | 70 | 184.0 |
| 100 MiB/s | 38,850 | 7.8 | 311 | 22.9, 16.7 | 1.45, 1.47 | **2.38**, 1.91 | **2.73**, **2.13** |  | 40 | 98.1 |
| 25 MiB/s | 38,703 | 21.6 | 112 | 21.8, 14.9 | 1.08, 1.08 | 1.17, 1.30 | 1.91, 1.80 |  | 150 | 24.6 |
| control |  |  |  | 59.0, 43.8 | 1.18, 1.09 | 0.71, 0.60 | 0.82, 0.66 |  |  | 0.0 |
| two nodes 1 | 38,882 | 13.8 | 177 | 45.1, 36.2 | 1.24, 1.18 | 0.86, 0.76 | 0.93, 0.86 |  | 58 | 81.3 |
| two nodes 2 | 38,971 | 12.4 | 197 | 29.1, 22.9 | 1.49, 1.49 | 1.87, **2.24** | **2.26**, **2.28** |  | 63 | 97.3 |
| two nodes 3 | 38,664 | 10.0 | 243 | 27.7, 23.2 | 1.42, 1.27 | 1.45, 1.27 | 1.93, 1.76 |  | 98 | 93.9 |
| one directory 1 | 10,676* | 3.6 |  | 30.9, 22.9 | 1.35, 1.30 | 1.49, 1.52 | 1.49, 1.52 |  | 21 | 135.8 |
| one directory 2 | 9,727* | 3.6 |  | 28.8, 20.8 | 0.95, 0.93 | 1.30, 1.27 | 1.30, 1.27 |  | 45 | 80.8 |
| one directory 3 | 28,983* | 9.6 |  | 37.0, 29.1 | 0.98, 1.02 | 0.91, 0.98 | 0.93, 0.98 |  | 41 | 111.7 |
| saturation 1 | 29,893 | 20.8 | 90 | 114.9, 130.8 | 1.16, 0.93 | 1.16, 0.78 | 1.60, 1.26 |  | 141 | 24.9 |
| saturation 2 | 35,464 | 21.0 | 106 | 110.4, 107.2 | 1.37, 1.31 | 1.17, 0.96 | 1.49, 1.16 |  | 109 | 24.9 |
| saturation 3 | 34,240 | 21.7 | 99 | 91.4, 74.9 | 1.26, 1.22 | 1.36, 1.24 | 1.56, 1.53 |  | 49 | 24.8 |

- **Two nodes.** Twelve nodes have 96 shards, and two that share six restart without bodies. `kavrel object damaged --limit 1` ran in a loop, which added load. Its list became empty
  between 1.8 and 2.9 s, 3.4 and 6.3 s, and 3.9 and 5.9 s. That is 13-21%, 27-51% and 39-59% of the heal, against a goal of 20%. Those chunks are an eighth of the bodies to fetch.
- **One directory.** In one cluster, three nodes in turn restart with one of their three body directories empty.
- **Saturation.** 128 closed-loop writers and 200 GET/s, with a cap of 25 MiB/s. Each run healed, at 2,632, 2,812 and 2,721 PUT/s, and no node exceeded the cap.

## Three servers, one shard, 1 Gbit/s, 300,000 objects of 32 KiB; 300 PUT/s, 300 GET/s

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 299,783 | 116.4 | 80 | 27.7, 20.3 | 0.80, 0.82 | 0.63, 0.79 | 1.27, 1.68 |  | 20 | 75.9 |
| 2 | 299,783 | 109.1 | 86 | 29.1, 28.0 | 1.20, 1.17 | 0.61, 1.31 | 0.86, **2.03** |  | 39 | 90.0 |
| 3 | 299,786 | 101.1 | 93 | 16.8, 13.0 | **2.38**, **3.27** | **3.05**, **3.11** | **4.87**, **4.49** |  | 8 | 96.9 |
| 100 MiB/s | 299,777 | 108.0 | 87 | 12.5, 9.8 | 1.43, 1.93 | **4.77**, **7.24** | **8.24**, **12.65** |  | 26 | 92.7 |
| control |  |  |  | 15.1, 12.1 | 1.05, 1.09 | 1.64, **2.01** | **2.50**, **2.99** |  |  | 0.0 |

Clients leave about 108 MiB/s, so the default runs got 75, 80 and 86%, against a goal of 85%. The two rebuilds with the fastest baselines break P4, although no server lacked
more than 0.4 cores in them. Withheld cores therefore do not explain these. The cause was not found. Three nodes have no refill.

## Three nodes on one machine

| Run | Bodies | Healed, s | MiB/s | p99 before, ms | p50 ratio | p99 ratio | Slowest 5 s | Refill | Estimate error, % | Peak upload, MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| `bad-source` 1 | 13,306 | 11.7 | 178 | 19.9, 10.9 | 1.68, 1.63 | **7.10**, **22.30** | **16.06**, **31.27** |  | 257 | 251.9 |
| `bad-source` 2 | 13,318 | 21.3 | 98 | 48.8, 29.1 | **2.63**, **2.81** | **2.70**, **2.84** | **7.39**, **12.77** |  | 215 | 189.1 |
| `bad-source` 3 | 13,308 | 10.2 | 203 | 12.4, 7.4 | **2.40**, **2.31** | **22.08**, **39.71** | **29.46**, **48.94** |  | 24 | 294.1 |
| `bad-source`† 1 | 13,305 | 10.8 | 192 | 13.4, 5.4 | **2.03**, 1.76 | **21.01**, **31.59** | **28.31**, **45.65** |  | 72 | 270.6 |
| `bad-source`† 2 | 13,305 | 10.4 | 201 | 15.6, 9.1 | 1.53, 1.53 | **13.03**, **30.36** | **22.52**, **37.04** |  | 59 | 275.2 |
| `bad-source`† 3 | 13,304 | 11.1 | 188 | 12.4, 8.8 | 1.87, 1.75 | **14.54**, **22.75** | **29.17**, **35.95** |  | 100 | 262.3 |
| `overflow`, 700 PUT/s, 1 | 51,598* | 14.2 |  | 24.3 | **4.87** | **37.04** | **45.19** |  | 97 | 6.6 |
| `overflow`, 700 PUT/s, 2 | 59,504* | 8.5 |  | 143.0 | 0.61 | **4.87** | **5.11** |  | 100 | 10.9 |
| `overflow`, 700 PUT/s, 3 | 48,971* | 8.0 |  | 16.3 | **4.96** | **42.15** | **47.50** |  | 100 | 10.4 |
| `overflow`†, 700 PUT/s, 1 | 49,326* | 15.2 |  | 19.5 | **13.42** | **45.65** | **54.06** |  | 190 | 5.5 |
| `overflow`†, 700 PUT/s, 2 | 52,377* | 11.5 |  | 18.4 | **9.57** | **57.96** | **62.14** |  | 293 | 9.0 |
| `overflow`†, 700 PUT/s, 3 | 59,692* | 12.0 |  | 19.2 | **10.47** | **62.76** | **68.64** |  | 518 | 9.4 |
| `overflow`, 2,000 PUT/s, 1 | 197,969* | 36.6 |  | 49.3 | **3.08** | **23.91** | **34.20** |  | 861 | 10.3 |
| `overflow`, 2,000 PUT/s, 2 | 189,201* | 43.9 |  | 107.2 | 1.75 | **8.75** | **15.13** |  | 306 | 8.7 |
| `overflow`, 2,000 PUT/s, 3 | 192,643* | 47.5 |  | 98.0 | **4.23** | **13.97** | **19.79** |  | 297 | 8.4 |

The flags are `--objects 12000 --put-rate 100 --get-rate 100` and `--outage 100s`. † ran on four cores of a shared machine with 32, and the others on four-core machines.
All fifteen heal, and all break P4. Their times include a paused or restarted node: in the first `overflow`, PUT p99 was 384 to 1,180 ms for four seconds and then 41 to 93.
