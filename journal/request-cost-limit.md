# What bounds the CPU time of a request

**Problem.** At ff7e82e a request cost two to four times a floor computed from single-core rates. The goals were 60% of its CPU time for a small PUT, 58% for a small GET, and 72% and 62%
at 4 MiB. This entry continues [small-object-cpu](small-object-cpu.md) and [large-body-cost](large-body-cost.md). [request-cost-floor](request-cost-floor.md) measures the limit that it argues.

**Method.** `kavrel-bench throughput --dir /dev/shm --duration 4s --objects 30000`, six nodes. Times are from an idle 32-core AMD EPYC with AVX2, where the builds ran alternately. Profile shares are from `perf` on
eight cores of a busy one with AVX-512, where two clusters side by side gave ratios from 0.87 to 1.00 for the same pair of builds, so no time was taken there.

## Result

The goals are missed. CPU-ms over all nodes, before the change of the [processor count](#fewer-processors):

| | ff7e82e | Now | Ratio of medians |
|---|---|---|---|
| PUT, 64-256 KiB | 2.84, 2.65, 2.55 | 2.66, 2.43, 2.45 | 0.93 |
| Uncached GET | 0.706, 0.682, 0.703 | 0.703, 0.683, 0.674 | 0.97 |
| PUT, 4 MiB | 50.1, 44.3, 41.9 | 46.5, 43.0, 41.7 | 0.97 |
| Uncached GET, 4 MiB | 12.1, 12.4, 11.9 | 11.6, 12.3, 11.6 | 0.96 |

"Now" includes the concurrent changes of Raft and the chunk store, and the checks for coding, the feed and policies. All its rows but the second had the collector's setting that is rejected below.

## The limit

Percent of all nodes' CPU time, without the page faults of a growing heap:

| Work | PUT | PUT, 4 MiB | GET | GET, 4 MiB |
|---|---|---|---|---|
| tmpfs | 19 | 26 | 6 | 12 |
| Socket calls that carry bodies | 9 | 17 | 15 | 38 |
| MD5 | 13 | 18 | | |
| BLAKE3 | 7 | 9 | 8 | 15 |
| AES | 4 | 6 | 8 | 13 |
| **Per byte, in the kernel and in libraries** | **51** | **76** | **36** | **78** |
| Other socket calls and the scheduler | 11 | 9 | 17 | 8 |
| Raft, apply and Pebble | 15 | 3 | 6 | 1 |
| `net/http`, signatures and routing | 4 | 1 | 11 | 2 |
| Everything else | 18 | 11 | 30 | 12 |

At 4 MiB the work per byte alone exceeds the goal. A small PUT would need the other 49 points to shrink to 14, and a small GET the other 64 to 24. In a GET's last row, no function of this
repository has over 1.3%, counting the library code that it calls.

**Wrong guess: the floor.** It took each rate from one core with its data in the cache, and a socket for one copy. A send also allocates pages, runs the receiver's TCP input and, with BBR, sets timers.

**BBR.** Both machines default to it, and the loopback device has no `fq` queue, so TCP paces each connection with its own high-resolution timer. In a network namespace with `reno`, a GET of 4 MiB
took 8.4 CPU-ms instead of 9.5, one run each, and the share of AES rose from 12.6% to 15.1%. The server does not override the host's choice: that would flatter loopback benchmarks, and slow real downloads.

## Each change by itself

The changes are below the noise of a whole run, so these are counts and profile shares.

| Change | Gain | Cost |
|---|---|---|
| A verified block is decrypted with CTR, and one tag for each chunk confirms the key | AES from 10.6% to 8.0% of a small GET, with BLAKE3 at 7.7% in both; 14.7 µs per block instead of 18.0 and a copy | none: the hash covers the ciphertext |
| The last block of an upload is sealed straight into the body | two copies of 32 KiB on average | none |
| A header and its body share one `sendmsg` | one system call per GET and per body between nodes; 15.6% to 14.9% of a small GET | 4 KiB for each blocked download |
| The leader keeps its mismatch row in memory | a Pebble lookup per request, 2.8% of a small GET | none |
| `omitzero` needs no reflection | encoding a Put: 0.86, 0.90, 0.89 µs instead of 1.33, 1.16, 1.58; 0.5% of a small GET | none |

## Tried and dropped

| Variant | Result |
|---|---|
| Garbage sized by the scanned heap, not by the cached bodies (commit 0d06fb9, removed by the next) | Peak memory of uncached GETs 492-508 MiB against 622-725, but 0.731, 0.721, 0.703 CPU-ms against 0.703, 0.683, 0.674, and a p99 of 14.2-16.2 ms against 12.9-13.7. |
| Profile-guided optimization, Go 1.27.3 and huge pages for the program's text, together | PUT 2.60, 2.44, 2.44 against 2.66, 2.43, 2.45. GET 0.713, 0.678, 0.679 against 0.731, 0.721, 0.703. Too little to separate. |
| `minio/md5-simd` 1.1.2 with AVX-512 | 0.33, 0.66, 0.85 and 1.1 GB per CPU-second with 2, 4, 8 and 16 streams, against 0.63. A stream gets 110 to 260 MB/s. A saturated gateway has five. |
| AES with VAES | Neither Go 1.27.3 nor 1.28rc1 has it, and no maintained library in Go was found. |
| `vmsplice` instead of a copy into the socket, in a probe; CPU-ms per 4 MiB at both ends | 2.7-3.2 against 2.6-2.9 with BBR, and 1.7 against 2.2-2.4 with `reno`: at most 4% of a PUT. The kernel keeps the pages after the call, so a reused buffer could put plaintext on the wire. |
| The first read of a chunk on the request's own goroutine | Not built. It would save about 1%, but a local read can block in Pebble, and no hedge could then answer. |
| Fragments as views of the chunk's buffer | Not built. A fragment in a stalled queue would keep 4 MiB outside every budget. |

## Fewer processors

The largest gain seen was that of `GOMAXPROCS=4` for six saturated nodes on 32 cores. Both columns had the rejected collector setting.

| Uncached GET | Adjusted count | Four |
|---|---|---|
| CPU-ms | 0.731, 0.721, 0.703 | 0.594, 0.601, 0.603 |
| Per second | 29,341, 31,573, 31,787 | 34,076, 33,544, 33,862 |
| p99, ms | 16.2, 14.2, 14.7 | 17.9, 18.2, 16.3 |

The adjuster gave a node half as many processors again as it used, plus its highest sample of running system calls, which on tmpfs are counted as CPU time too. Idle processors
turn hand-offs into thread wake-ups and batch fewer frames. A fixed four would cap a node at four cores, and [a rebuild needs processors for its disk calls](repair-pacing.md#processors-the-fetch-window-and-the-noise).
So the count now has a quarter to spare, or half while over 90% are busy, and adds the mean of four samples of system calls. Alternating runs of a later build:

| | Before | After |
|---|---|---|
| Uncached GET, CPU-ms | 0.740, 0.711, 0.766 | 0.706, 0.670, 0.741 |
| Its p99, ms | 15.6, 13.8, 20.3 | 16.7, 13.8, 19.6 |
| PUT, CPU-ms | 2.64, 2.47, 2.54 | 2.56, 2.46, 2.48 |
| Its p99, ms | 46, 40, 46 | 48, 43, 46 |
| `single-replica --objects 40000 --baseline 2s` on tmpfs: healed, s | 1.85, 2.40, 2.66 | 1.76, 1.97, 1.95 |
| Its PUT p99 ratio, from 500 to 1,000 requests | 1.66, 2.22, 1.61 | 2.26, 2.03, 1.55 |

The rates did not change. No rebuild on a disk was measured.

## Other operations

`test/clients/timing_test.go` on three nodes of the busy machine. [CopyObject](copy-of-sealed-bodies.md) was the only operation far from its limit.

| Operation | Time |
|---|---|
| HEAD, tags, ACL, a range of 4 KiB, one version among 100,000 | 0.8 to 1.1 ms to read, 1.3 to 2.7 to write |
| CompleteMultipartUpload of 10,000 parts, up to its size check; their abort | 108 ms; 29 ms |
| Listing and deleting 1,000 versions | 75 ms |
| `status`, of which the program's start is half | 50 ms |
| `verify` of 3 GiB in 768 copies; of 300,000 small copies more | 0.47 s; 3.4 s |

Lifecycle scans were not timed. Their pacing allows 12,800 rows a second in each shard.
