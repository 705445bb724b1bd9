# The CPU time of a repaired GiB

**Problem.** A repaired GiB cost 3.4 CPU-seconds on tmpfs, and the goal is 2.2.

## Hashing cold memory

A receiver hashes a batch after it has arrived, on another core. BLAKE3 reads sixteen streams that are 1 KiB apart, which the processor does not prefetch.
CPU-seconds per GiB for bodies of 64 KiB in 512 MiB of memory, three runs on a busy AMD EPYC with AVX-512:

| Variant | Runs |
|---|---|
| In the cache | 0.31, 0.38, 0.38 |
| Cold | 0.56, 0.61, 0.60 |
| **Cold, one load per cache line before each 16 KiB** (chosen) | 0.43, 0.46, 0.40 |
| The same before each 64 KiB | 0.36, 0.50, 0.50 |
| Cold, copied first | 0.53, 0.46, 0.45 |
| Cold, `zeebo/blake3` | 0.73, 0.78, 0.71 |

On an idle machine with AVX2 only, the hashing of a whole rebuild did not change: 0.47, 0.45 and 0.42 against 0.47, 0.45 and 0.42. The loads stay, for processors with AVX-512.

## The profile

`kavrel-bench heal --no-refill --settle 1s --baseline 4s --dir /dev/shm --scenario single-replica --objects 120000` under `perf record -F 499 -g`, on an idle 32-core AMD EPYC with AVX2, at a89abda.
CPU-seconds per GiB in the median of three runs, less the samples of the clients' load before the wipe. The benchmark's own totals were 3.66, 3.40 and 3.42.

| Work | Receiver | Sources |
|---|---|---|
| tmpfs | 0.60 | 0.35 |
| Copies into and out of the socket | 0.16 | 0.16 |
| The rest of TCP, with its wake-ups and BBR's timers | 0.16 | 0.40 |
| BLAKE3 | 0.45 | |
| Metadata: Pebble's flushes and compactions 0.15, the index 0.05, the missing set 0.09, the snapshot, lookups | 0.31 | 0.07 |
| Go's scheduler | 0.21 | 0.11 |
| Transport | 0.07 | 0.21 |
| The rest of repair, stacks and page faults | 0.16 | 0.03 |

## The limit

`TMPDIR=/dev/shm go test ./internal/repair -run NONE -bench PlainCopy` reads a file, sends it over loopback, hashes it and writes it. It has no metadata, no pacing and no clients,
and its two buffers stay in the cache. Six runs beside those above took **1.71 to 1.85**. With the 0.38 of metadata for 16,384 bodies, that is 2.1 to 2.2 before any scheduling.
So the goal equals this machine's floor, and **it is missed**. The other 1.2 are thread wake-ups between the stages of the pipeline, and buffers that change cores on the way.

## Tried without a gain

| Variant | Result |
|---|---|
| `sendfile` at the source, in the plain copy | 1.71 to 1.96 against 1.71 to 1.85. The cause was not profiled. It was not built. |
| `writev` of adjacent bodies instead of their copy into the socket's buffer (commit 738c1ad, since reverted) | The transport's share fell from 0.21 to 0.12, but the kernel's copy rose from 0.16 to 0.18, and the totals were 3.64, 3.83 and 3.33. The PUT p99 ratio was 1.61, 1.66 and 1.52 against 1.45, 1.31 and 1.33. Both sides of that comparison differed in the prefetch too. |

**Wrong guess:** a profile on the busy machine put a quarter of the receiver into the zeroing of new pages. That was probably the host mapping memory which the guest had returned. On a machine that keeps its memory, that function had under 0.03.

Not tried: `SO_RCVLOWAT`, to wake a receiver once for each credit, and a single thread for receiving, hashing and writing. By the table, both together could save about 0.5.

## A later slowdown

`single-replica` on an idle machine, alternating, with at most 0.02 cores withheld:

| Commit | Healed, s | CPU-s per GiB | PUT p99 ratio | The same in the second of the kill |
|---|---|---|---|---|
| a89abda | 9.17, 8.45, 9.18 | 3.46, 3.39, 3.40 | 1.37, 1.43, 1.43 | 1.53, 1.64, 1.93 |
| 6b99d41 | 9.50, 10.41, 10.04 | 3.32, 3.73, 3.40 | 1.46, 1.50, 1.49 | 2.76, 1.50, 2.63 |

The cause is the rule that gives a node twelve processors when a move starts. On another idle machine, alternating: 8.76, 8.85 and 8.49 s with `burstProcessorCount = 4`,
against 9.39, 9.48 and 9.64 s with twelve and without the sliced writes of 016e937, which were the first suspect. With twelve, the busiest node uses 5.8 to 6.1 cores instead of 6.5; why is not known.
The rule stays for now, because it is [part of what brought](stalled-nodes.md) `wiped-node` near the bound on p99. A burst of one or two seconds instead of ten may give both. [It does so for this rebuild](where-the-time-goes-one-replica.md), where `writev` returned too.
