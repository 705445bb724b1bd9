# CPU per small PUT and GET

**Problem.** The goal for objects of 64 to 256 KiB was 60% of f128536's CPU time. At aa45179 a PUT took about 90%, and an
uncached GET 110 to 120%. This entry continues [cpu-per-operation](cpu-per-operation.md).

**Method.** `kavrel-bench throughput --dir /dev/shm`, six nodes on tmpfs, runs of 5 to 15 s. Two to four clusters ran at
the same time, so a ratio compares builds under the same interference. Builds with the same write path differed by up to
2% per PUT, and by 6% while the machine was overloaded. "Xeon" is a busy 32-core virtual machine, and "EPYC" a quiet one
with eight cores. These GETs read 7,000 to 18,000 objects; several on the Xeon used a smaller `--memory` to keep the cache's share low.

## Result

The goal is missed. f128536 and bdc54dc alternately on an otherwise idle 32-core EPYC, with the default settings, 40,000
objects and runs of 10 s. The host's load drifted, and most of all during the second pair.

| Workload | f128536, CPU-ms | bdc54dc | Ratio | f128536, per second | bdc54dc |
|---|---|---|---|---|---|
| PUT | 3.48, 3.18, 2.76 | 3.13, 2.95, 2.52 | 0.90, 0.93, 0.91 | 7,288, 8,075, 9,456 | 7,642, 8,328, 10,119 |
| Uncached GET | 0.83, 0.82, 0.65 | 0.73, 0.62, 0.58 | 0.88, 0.75, 0.89 | 24,902, 25,165, 33,930 | 27,600, 30,568, 38,336 |
| Zipf GET | 0.60, 0.62, 0.50 | 0.55, 0.41, 0.44 | 0.91, 0.66, 0.88 | 33,489, 31,465, 41,511 | 34,621, 48,597, 45,924 |

Side by side on the Xeon, d9c493e took 0.93 to 0.94, 0.82 to 0.83 and 0.82 to 0.85 in three runs. Its PUT rate there was 5 to
13% lower than that of f128536, with which it competed for the cores; alone it was 0.99, 1.18 and 1.19 times as high.

Two figures are worse, and their causes were not isolated. The p99.9 of uncached GETs is 31, 31 and 20 ms against 22, 21
and 17, although their p99 is lower. A node's peak memory during them is 972 to 1,180 MiB against 727 to 872.

## The floor

Shares of all nodes' CPU time at aa45179, from one `perf` profile each on the Xeon:

| Work | PUT, % | Uncached GET, % |
|---|---|---|
| tmpfs: page allocation and copies | 21 | 15 |
| Socket system calls | 16 | 20 |
| MD5 | 8 | |
| BLAKE3 | 8 | 8, since replaced by the tags |
| AES | 5 | 6 |
| **Sum: kernel I/O and library cryptography** | **58** | **41** without BLAKE3 |
| Raft, apply and the log, with Pebble | 14 | |
| Pebble lookups | | 8 |
| HTTP, calls, scheduler, allocation, page faults | 28 | 43 |

So a PUT at 60% of f128536 needs the last three rows to shrink from 42 points to 9, and a GET from 51 to 11. They are
bound by cache misses, and no function in them but the skip list has over 2%. Both kernels also clear each page that a
socket or tmpfs allocates, which is 4 to 7% of a profile.

## Each change by itself

CPU time with the change over that without it, one figure per run:

| Change | PUT | Uncached GET | Zipf GET |
|---|---|---|---|
| [Huge pages](huge-pages.md#the-heap) in half of the heap, Xeon | 0.98, 0.96 | 0.93, 0.93 | |
| The same, EPYC | 0.94, 0.93 | 0.88, 0.93 | |
| `MSG_MORE` between a header and its body, and socket calls that do not allocate; overloaded Xeon | 1.06 | | 0.93 |
| A witness's call without a goroutine on either side, Xeon | 1.02, 0.98 | 0.96, 0.96 | |
| No yield before a body is written, Xeon | 0.98, 1.01 | 0.98, 0.97 | |
| Row cache at the leader, Xeon | 1.00, 1.00 | 0.97, 0.96 | 0.94, 0.96 |
| The same, EPYC | | 1.00, 0.97 | 0.93, 0.96 |

- The one run of `MSG_MORE` is within its noise. The change stays because the first 4 KiB of each download no longer
  leave as a packet of their own, and neither does each TLS record. HTTPS was not measured.
- **The row cache** replaces both lookups of a GET, of the object and of its bucket's revision. It knows nothing of
  tables: apply marks the hash stripe of each key in its batch before the commit, and a row is valid if it was read after
  the latest batch of its stripe. A snapshot is ingested before the state machine hears of it, so only a leader uses the
  cache. It has 21,000 slots at the default memory, which hold most rows of these runs. A uniform load on many more
  objects would save only the bucket's lookup, about 2%, and pay for a copy of each row.

## Built and removed

| Variant | Commits | PUT | Uncached GET | Other |
|---|---|---|---|---|
| AES-GCM in VAES assembly, with detached tags; EPYC | e41fd14, fd62a4f | 0.97 | 0.96 | 6.4 GB/s against 2.5 |
| MD5 of up to eight uploads in one vector; EPYC | b81e317 | 0.98 | | 4 MiB PUT 1.01, 0.95, 0.95 |
| A full cache admits a chunk at its second miss | 9107de9 | | 0.95, 0.99, 0.98, 0.99 | Zipf 0.97, 1.02, 1.02, 0.95 |

- **The two kernels** left in 9fbd588, because cryptography comes from libraries. Go 1.27.3 has no VAES code either: its
  GCM ran at 3.1 to 3.3 GB/s against 2.5 to 3.5, and its MD5 at the same 0.51.
- **Wrong guess: eight lanes would remove most of MD5.** Eight streams ran at 3.4 GB/s against 0.68 for one. But a stream
  joined a running batch and never waited for one, and a node rarely hashes two small bodies at once: four fifths of MD5's
  time stayed scalar. Each stream in a batch was also a third slower.
- **Wrong guess: cache admission costs 16%.** A build without a cache took 0.84 on the EPYC and 0.96 on the Xeon. The
  filter cut admissions from 0.85 to 0.05 per uniform read and gained almost nothing, so that cost is probably the first
  filling: clearing new heap pages is 8% of a 12 s Zipf run. In a simulation with changing popularity, the filter also lost 0.3 to
  1.2 points of hit ratio.

## Tried without a gain

| Variant | PUT | Uncached GET |
|---|---|---|
| Profile-guided optimization, overloaded Xeon | 0.98, 0.95 | 0.94, 0.91 |
| The same with huge pages and less other work; it adds five CPU-minutes to a first build | 1.02, 0.97, 1.02 | 0.99, 0.98, 1.02 |
| GCM opens a block in place, with its tag lent from the next block's bytes | | 1.02, 1.02, 1.03 |
| A small body is hashed by the goroutine that reads it | 0.99, 0.99, 0.98, 0.97, 1.01 | |
| No yield before any write | 1.00, 1.02 | 1.00, 1.00 |
| `GOGC=50`, so that allocation reuses warmer memory | 1.08, 1.09, 1.10 | 1.04, 1.04, 1.02 |
| `GOMAXPROCS=2` | 1.07, 0.98, 1.08 | 1.25, 1.27, 1.10 |

Four clusters at once on the EPYC were too noisy to use: one variant gave 1.14 and then 0.88.

Not built: an HTTP server of our own (`net/http` takes about 9% of a GET), and `sendfile` or `mmap` of segments, which
would help only on tmpfs. A GET already takes one round trip and 1.5 calls on six nodes; fewer would need leases.
