# Segment I/O

**Problem.** Every body is synced before its receipt. One sync per 160 KiB body reached 511 MiB/s in fio, against 1,382 MiB/s for 2 MiB writes, so the batching policy sets the write rate.

**Method.** Commit 37264a5 has the probe and all variants. 32-core AMD EPYC virtual machine, ext4 without a journal, bodies of 64 to 256 KiB, three alternating rounds of 2 s. Compilers and tests shared the machine (load average 17 to 33), and one variant ranged from 840 to 1,253 MiB/s: only large differences mean anything.

## Throughput: six processes, 126 writers in all

| Variant | MiB/s per round | CPU seconds |
|---|---|---|
| fio, 2 MiB direct, `fdatasync`, 6 jobs | 776, 865, 951 | |
| **Two batches in flight** (chosen) | 861, 1,253, 840 | 3.5-3.8 |
| One batch in flight | 892, 670, 796 | 2.4-2.8 |
| Four batches in flight | 860, 1,216, 720 | 4.4-4.7 |
| Two, buffered I/O | 1,461, 1,254, 1,331 | 7.5-10.2 |
| Two, `O_DSYNC` instead of `fdatasync` | 1,034, 697, 693 | 2.8-3.7 |
| Two, growth by `ftruncate` instead of `fallocate` | 869, 618, 678 | 3.0-3.4 |

The chosen variant reached 111%, 145% and 88% of fio in the same round.

- **Wrong guess: direct I/O would be faster.** Buffered I/O matched or beat it in every round, at 1.3 to 2.0 times the CPU per byte. The cause was not isolated. Direct I/O stays because it was 5 to 9 times faster on 1- to 4-core machines in an earlier probe, uses less CPU, and makes verification read the device.
- Four batches gain nothing over two and cost CPU. Each batch in flight has its own segment, so recovery needs no ordering between batches.
- `O_DSYNC` gains nothing at low load either: p50 1.05, 1.68, 1.17 ms against 1.04, 1.60, 1.08 ms.
- Preallocation won two rounds and tied one. It also makes a full disk fail before the write.

Random reads by 24 readers gave 589, 1,000 and 987 MiB/s, against 648, 766 and 993 for fio with 160 KiB direct reads over 64 MiB.

## Repair against client latency: one process, 400 Puts a second

Latency is measured from the call, not from its scheduled start. Repair runs without a rate limit.

| Repair bytes per sync / per write | Repair MiB/s | Put p50, ms | Put p99, ms |
|---|---|---|---|
| No repair | | 1.04, 1.60, 1.08 | 1.7, 5.0, 1.8 |
| 512 KiB / 256 KiB | 291, 301, 260 | 1.47, 1.30, 1.44 | 2.2, 4.9, 3.8 |
| **2 MiB / 512 KiB** (chosen) | 493, 554, 511 | 1.96, 1.73, 1.96 | 3.7, 4.2, 4.3 |
| 4 MiB / 4 MiB | 545, 441, 730 | 3.21, 3.74, 2.66 | 7.6, 11.7, 8.9 |

The smallest setting cannot heal 300,000 bodies of 64 KiB in a minute (312 MiB/s). The chosen one keeps p50 within twice idle, but p99 was 2.2 and 2.4 times idle in two rounds, so the receiver must still shrink its window when syncs slow down. The two limits were not varied separately.
