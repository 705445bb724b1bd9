# Load generator and history checker

## Problem

The generator shares its cores with the cluster, must check every answer at 31,000 GET/s of 160 KiB, and its own
delays count as the server's latency, because an open loop measures from the scheduled start.

## Bodies

Storing bodies or their hashes costs memory per key, and hashing a response costs far more than comparing it (MD5: about
260 µs per 160 KiB). Slices of one random pool are free but repeat between objects. Each 16 KiB block is therefore the
XOR of two slices of a 272 KiB pool, at offsets hashed from seed, key, version and size: 9.7 µs per 160 KiB. The
version is in the header, so a GET shows which write it returned. A key has one mutation in flight and is never mutated
again after an attempt with an unknown outcome, which makes "not older than the last acknowledged version" an exact check.

## The generator's own tail latency

Measured against a server that discards PUTs and serves GETs from memory, 160 KiB, three alternating 1 s runs on 32 cores.
Other builds kept the load average at 18 to 32, so only the differences within one batch mean something.

| Batch | Variant | p99 at 500 PUT/s, ms | p99 at 31,000 GET/s, ms |
|---|---|---|---|
| 1 | 1,024 workers started in advance | 3.8, 1.7, 3.4 | 140, 64, 156 |
| 1 | workers started on demand | 1.7, 1.5, 1.3 | 29, 53, 57 |
| 1 | on demand, `GOGC=1000` | 1.4, 1.3, 1.5 | 10, 12, 14 |
| 2 (busier) | 1,024 workers started in advance | 2.6, 9.7, 10.8 | 136, 250, 193 |
| 2 | on demand, 128 MiB ballast | 4.6, 5.0, 5.1 | 33, 147, 47 |

The first guess was that idle goroutines are free; starting them on demand still shortened the tail. `GOGC=1000` was
rejected in favour of the ballast because under overload thousands of workers hold a 260 KiB buffer each, and it would
multiply that heap. The ballast was not measured by itself. With `GOMAXPROCS=1`, a closed loop reached 10,400 PUT/s or
10,500 GET/s (one run each), which is 0.1 CPU-ms per operation. At 31,000 GET/s on all cores it used 8 cores, or 0.26 CPU-ms.

The dispatcher sleeps on a timerfd, because an idle Go runtime on Linux rounds timer waits to milliseconds. That delay
would raise baseline and rebuild alike and so shrink their ratio. It was not measured against `time.Sleep`.

## Unknown outcomes in the checker

A mutation with an unknown outcome stays concurrent with all later operations, and the search is exponential in those.
Dropping the unknown writes that no read observed is unsound here: one may be the reason why a conditional PUT failed.
Instead the recorder bounds the problem: at most eight open mutations per key, and a new directory of hot keys after
three unknown outcomes on one key or 1,000 operations. Calls and returns are ordered by a counter, since under a
simulated clock equal timestamps would make sequential operations look concurrent and hide stale reads.

## Latency of the shards that rebuild

One of 90 nodes hosts 24 of 720 shards, so a p99 over all keys describes only the slowest third of the affected requests,
and a p50 none of them. The generator now locates each key with the map from `cluster export`, which the released server
also gives. Asking `object locate` per key would have added load to the measurement.

A status request reaches every node, so only one generator sends one per second; the others ask every 10 s, to learn when
to stop. `wait-healed` starts only after a status has shown the fault, because with clocks that differ by tens of
milliseconds it could otherwise succeed before the wipe. The refill counts only the seconds with moving replicas, since
the 30 idle seconds before it would dilute the ratio.

The assumption that the affected shards are always the slower ones was wrong. With twelve nodes on three two-core virtual
machines, f128536 had a PUT p99 ratio of 5.8 on them and of 8.7 over all shards (one run, 104 and 389 PUTs). Both are printed.

## Slow clients

A client that only sleeps between reads can look fast to the server, whose kernel sizes its send buffer in segments, of
64 KiB on a loopback interface. Throttled connections therefore set a segment size of 1,460 bytes and 32 KiB buffers.
The variant without those options was not measured. The generator's own buffers shrink to 32 KiB too: 5,000 uploaders took
0.43 GB, though f128536 refused most of them. With 40 clients, the achieved rates were 0.99 and 1.01 of the offered ones.

Video streams start at random offsets, because streams that start together at offset 0 share their cached chunks. Disk
reads come from the server's counter of the client class; the kernel's counter includes repair and is zero on tmpfs.

The first run of `media` on f128536, on tmpfs beside other work, reproduced the known costs: 3.2 disk bytes per video byte
at 5,000 clients, 61 per byte of a 64 KiB range, a first byte 6.7 times later for 4 MB than for 64 KiB, and 43 and 10.6
CPU-ms per PUT and GET of 4 MB.
