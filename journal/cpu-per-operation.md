# CPU per operation

**Problem.** A PUT of 160 KiB cost 3.4 to 4.6 CPU-ms over six nodes, against an estimate of 1.3, and one of 4 KiB cost 1.5.

**Method.** `kavrel-bench throughput` and `perf` on 32-core AMD EPYC virtual machines, in runs of 3 to 8 s, on tmpfs unless
a row says otherwise. The development machine was busy (load average 20 to 160), and its figures drift by 30% within
minutes. Most pairs therefore ran side by side on eight cores each, swapping halves, and the rest alternately. Compare
only within a row, and take differences under 5% for noise.

## Result

A quiet machine, commit 4bdb1e8 against a4ffef3, three alternating runs of 3 s; median and range:

| Workload | Before, per second | After | Before, CPU-ms | After |
|---|---|---|---|---|
| PUT, tmpfs | 7,231 (4,686-7,761) | 8,103 (6,705-8,990) | 3.61 | 3.02 |
| PUT of 4 KiB, tmpfs | 16,780 (12,491-18,043) | 21,646 (18,460-24,324) | 1.54 | 1.03 |
| Zipf GET of 10,000 objects | 29,711 (26,385-32,702) | 35,894 (31,646-42,362) | 0.73 | 0.52 |
| PUT, disk | 3,502 (3,109-3,765) | 4,562 (4,390-4,579) | 3.84 | 3.06 |
| PUT of 4 KiB, disk | 10,035 (9,105-12,240) | 13,204 (11,998-13,278) | 2.03 | 1.35 |
| p50 at 500 PUT/s, disk, ms | 4.95 (4.35-5.00) | 4.35 (4.14-4.35) | 9.1 | 7.2 |

## Where a PUT of 160 KiB goes

One profile at 2.86 CPU-ms, all nodes together:

| Work | Estimate, µs | Measured, µs |
|---|---|---|
| MD5 | 260 | 270 |
| BLAKE3, four times | 120 | 180 |
| AES-GCM, 2.5 transfers | 390 | 310 |
| Copies and framing around TLS | | 190 |
| Socket system calls | | 390 |
| tmpfs: page allocation 280, copy and sync 130 | | 410 |
| Pebble | | 250 |
| Raft and its encoding | | 170 |
| Gateway, transport and chunk store logic | | 290 |
| HTTP and S3 | | 110 |
| Scheduler 120, CBOR 70, page faults, collection and the rest 100 | | 290 |
| Sum of the rows without an estimate of their own | 500 | 2,100 |

| Per PUT | Before | After |
|---|---|---|
| System calls | 50 | 36: 14 reads, 10 writes, 2.4 syncs |
| Context switches | 7.6 | 3.6 |
| Allocations | 692, 66 KiB | 605, 49 KiB |
| Copies of the body, counted from the code | 19 | 19: one from the client, six per transfer, one per replica |

The first six rows, which are mostly work per byte, come to 1.75 ms. So 1.5 CPU-ms is out of reach on tmpfs with
`crypto/tls`, which makes four of the six copies per transfer. On a disk, the copy per replica is the one into huge pages.

The guess of 500 µs was wrong because the control path is bound by cache misses: one skip-list search took about 3 µs,
and with 4 KiB bodies no function outside Pebble and the kernel had over 2%. Fewer cores per process helped more than fewer messages.

## Each change by itself

| Change | Workload | Before, CPU-ms | After |
|---|---|---|---|
| GOMAXPROCS follows the load (quiet machine) | PUT of 4 KiB | 1.31, 1.29, 1.30 | 1.07, 1.03, 0.98 |
| | PUT | 3.42, 3.20, 3.32 | 3.37, 3.02, 2.79 |
| | Zipf GET | 0.60, 0.60, 0.60 | 0.53, 0.52, 0.47 |
| Reads confirmed by the gateway | Zipf GET | 0.89, 0.79 | 0.66, 0.62 |
| CBOR by offset | PUT of 4 KiB | 1.22, 1.28, 1.23 | 1.07, 1.10, 1.09 |
| Memtables of 8 MiB instead of 32 | PUT of 4 KiB | 1.43, 1.65 | 1.36, 1.33 |
| Yield before a write or a sync | PUT of 4 KiB | 1.36, 1.33 | 1.28, 1.31 |
| | the same with GOMAXPROCS=4 | 1.14, 1.13 | 1.08, 1.02 |
| No index lookup for a new body | PUT of 4 KiB | 1.23, 1.12 | 1.16, 1.01 |
| Socket calls without the scheduler | Zipf GET | 0.48, 0.48, 0.47 | 0.45, 0.49, 0.44 |
| | PUT | 2.65, 2.63, 2.68 | 2.77, 2.62, 2.63 |
| Commit index on the next append | PUT of 4 KiB | 1.29, 1.27, 1.29 | 1.29, 1.25, 1.31 |
| One LIFO worker pool | PUT of 4 KiB | 1.21, 1.29 | 1.33, 1.26 |
| Two processors on one core | PUT/s, six single-core nodes, disk | 1,754, 1,698 | 2,414, 2,397 |

- The processor count saves CPU, but its effect on the rate was within the noise. A burst waits about a second for its
  processors, since the count grows by half every 200 ms.
- The "before" runs of the memtable row were disturbed. 4 MiB against 32 gave 1.18 and 1.22 against 1.30 and 1.27, and
  1 MiB was worse than 4. The price, more compaction in a large database, was not measured.
- **Two expected gains did not appear.** At saturation, commit notices already shared their socket writes with other
  messages; the change stays because it sends fewer messages, which a small node pays for singly (not measured). The
  pool cut stack growth from 2.6% to 1.5% of a profile, and stays because it replaced two mechanisms with one.
- A later check of two processors on one core gave 1,253, 1,275 and 1,294 PUT/s against 2,003, 1,872 and 1,851.
- Six single-core nodes on one disk went from 912 and 818 PUT/s to about 2,400 with all changes together.

## Tried and dropped

| Variant | Without | With |
|---|---|---|
| A second body batch only from 256 KiB of work; 4 KiB PUT/s on disk | 9,334, 7,801, 8,608 | 8,592, 8,549, 9,234 |
| That, and 1 ms between log syncs | the same | 7,522, 8,906, 9,007 |
| Pebble's log extended with zeros, so that a sync changes no file metadata; p50 in ms at 500 PUT/s on disk | 8.06, 7.23, 5.05, 4.85, 5.10 | 7.60, 4.71, 5.05, 5.05, 4.95 |
| The same; median of five runs, 4 KiB PUT/s on disk | 8,398 | 8,147 |
| Twice the `--memory`, and so the cache; CPU-ms per Zipf GET of 35,000 objects, one run of 6 s | 0.53 | 0.54 |
| Huge pages for the whole heap; CPU-ms per PUT of 4 KiB | 1.21, 1.15 | 1.14, 1.00 |
| `ftruncate` instead of `fallocate` on tmpfs; CPU-ms per PUT | 3.11, 3.28, 3.16 | 2.99, 3.21, 3.02 |

The last two gain a little. `huge-pages.md` says when the heap is advised, and the other would only flatter a benchmark.

The zero-extended log (commit "Use the zero-extended write-ahead log") first seemed to save 0.5 ms: 5.92 and 5.98 against
5.42 and 5.47. The linter then showed that its code was never called. So two identical builds differed by 8% in two
alternating runs on disk, and the small gains above that rest on two runs are no better than that.

## Whether the codec's plans and the processor adjuster stay

Commit 88b9a01 ran beside a build without each, on 16 cores apiece including the generator, with
`kavrel-bench throughput --workloads put-4k --dir /dev/shm`. Other work kept the load average at 50 to 130.

| Removed | Case | CPU-ms per PUT with it | Without | PUT/s with it | Without |
|---|---|---|---|---|---|
| Plans | six nodes, 6 s | 1.20, 1.26, 1.17 | 1.38, 1.21, 1.32 | 1,850, 1,872, 2,073 | 1,543, 1,838, 1,794 |
| | the same, with less other work | 1.12, 1.10, 1.06 | 1.19, 1.20, 1.11 | 5,143, 6,428, 6,024 | 5,319, 5,168, 6,130 |
| Adjuster | one node, 128 writers, 7 s | 0.284, 0.298, 0.288 | 0.317, 0.313, 0.324 | 14,923, 10,860, 13,700 | 15,630, 12,457, 14,696 |
| | the same, 15 s | 0.333, 0.320, 0.315 | 0.324, 0.324, 0.334 | 27,740, 20,223, 12,872 | 26,926, 19,926, 14,838 |
| | one node, 8 writers, 10 s | 0.588, 0.434, 0.458 | 0.596, 0.564, 0.578 | 8,653, 4,983, 4,708 | 8,281, 4,269, 4,593 |
| | one node, `put-latency` (64-256 KiB), 7 s | 2.18, 2.17, 2.26 | 2.23, 2.21, 2.29 | 500 | 500 |

- **The plans stay.** Without their 495 lines a PUT costs 7% more on average, and more in five of six pairs. The build without
  them still used plans for chunk references, whose optional last element the library cannot encode. Generated code was not tried.
- **The adjuster stays, narrowly.** With one node and 8 writers it saves 1 to 23% and raises the rate by 3 to 17%. With 128 writers
  it gains nothing: it saves 5% on average and lowers the rate by 6%. The two pairs with the highest rates of their rows, and so
  probably the least other work, differ by 3% at most, so the gain on a dedicated machine is not established.

## What is left

- **4 KiB writes on one shared disk** kept it 97% busy at 8,500 PUT/s with 24,000 requests a second, because each body
  sync also writes file metadata. Recycled segments would avoid that; `space-reclamation.md` has their price.
- **At 500 PUT/s** a third of the CPU time is thread wake-ups, and 12% is the runtime's monitor thread polling.
- **At twice the peak load** (one run, `--memory 512MiB`, disk), goodput was 103% of the peak in at most 411 MiB, and 29% of
  the requests got a 503. Admitted requests took 1.4 s, and the repair backlog rose from 269 to 1,310 bodies.
- **Uncached GETs** reached 9,420 and 10,167 a second on 16 shared cores (6,280 and 4,989 before), where the disk gave 14,685.
