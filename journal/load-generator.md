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
