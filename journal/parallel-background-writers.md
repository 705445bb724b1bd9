# Parallel background writers, and zeros only where they help

**Problem.** A receiver had one background writer, which allocated, copied and indexed in turn. Healing 300,000 bodies of 64 KiB in 10 s needs over 2 GiB/s.
Under a light load, [zeros](disk-scheduler.md#device-writes-per-sync) doubled the bytes that every disk wrote.

**Method.** `TMPDIR=/dev/shm go test ./internal/storage/chunkstore -run - -bench Store -benchtime 1000x` runs the store alone, with 16 callers.

## Throughput on tmpfs

An idle 32-core machine, three alternating runs. The first run of the old code also paid for the virtual machine's first use of its memory.

| Case | Before | After | CPU-µs per call before | After |
|---|---|---|---|---|
| Put of 64 x 64 KiB, MB/s | 472, 1,716, 1,662 | **6,801, 6,750, 6,997** | 10,139, 3,026, 3,178 | 2,576, 2,592, 2,510 |
| Put of 4 MB, MB/s | 1,909, 2,018, 1,937 | **8,424, 7,190, 6,757** | 2,510, 2,371, 2,490 | 1,942, 2,224, 2,425 |
| GetMany of 64 x 64 KiB, MB/s | 14,799, 16,670, 14,762 | 17,165, 17,214, 16,613 | 2,948, 3,265, 3,074 | 3,419, 3,589, 3,553 |
| One client's Put of 4 KiB | | | 52, 60, 58 | 45, 45, 45 |
| One client's Get of 4 KiB | | | 12, 12, 13 | 12, 13, 20 |

That is 105,000 bodies per second, and 0.65 CPU-s per GiB at the receiver's store. Reads were never the limit: they are one copy in the kernel,
and their CPU time follows the memory bandwidth in use.

The steps were separated only on a busy machine with eight processors:

| Step | Put of 64 x 64 KiB |
|---|---|
| One writer | 960 to 1,130 MB/s |
| Four writers, with the next three rows | 3,000 MB/s |
| `ftruncate` instead of `fallocate` on tmpfs, in a probe | 520 to 610 CPU-ms per GiB instead of 575 to 744, and no batch waits for the pages of 64 MiB |
| One iterator for the lookups of a record | Not separated. 359 allocations per call fell to 137, partly through larger pieces. |
| Reused goroutines for system calls and writers | Not separated. Stack growth had been 12% of the profile of small calls. |
| No limit on the background backlog on tmpfs | 3,640 to 4,160 MB/s, and one run of 970 at four times the CPU time, whose cause is unknown |

- **Wrong guess: four writers suffice.** The scheduler lets 1 ms of background work run, which is one piece, so only about 2.5 writers were busy. That rule protects
  a device's queue. tmpfs has none, and its pauses are waits for a CPU, so neither rule applies to it now. On a real disk both still do.
- A background write counted as a stall if it took twice its own cost, which concurrent writes always do. It is now compared with all running background work.
- A batch of up to 504 bodies held the index's lock for one transaction. Each record of 63 now has its own.
- **Not done: one Pebble key per PUT instead of two.** The segment's row could be written lazily, but ff7e82e would then free a body that it finds indexed
  beyond the row's end. The whole store is 45 of a PUT's 2,600 CPU-µs per copy.

## Zeros

A probe wrote 164 KiB and synced, 500 times for each variant in turn, on a busy virtual disk with ext4 without a journal.

| Target | `fdatasync`, p50 in µs | `RWF_DSYNC` |
|---|---|---|
| Preallocated blocks | 457 | 435 |
| A hole | 472 | 470 |
| Written blocks | 389 | 381 |

So the zeros save 70 µs there. They are now written only on a disk whose extending syncs cost over 3 ms, or that has a limit on IOPS: there they save two seeks
or two requests, and bytes are cheap. Such disks behave as before. Syncs over zeros are left out of that cost, or the zeros would turn themselves off.

| 500 PUT/s on six nodes and one disk of an idle 32-core machine | Zeros | None |
|---|---|---|
| p50, ms | 3.64, 3.53, 4.06 | 3.86, 3.98, 4.22 |
| p99, ms | 6.81, 6.41, 6.81 | 5.86, 6.41, 6.48 |
| Device bytes per client byte, in an earlier run with a switch | 6.3 | 3.4 |

**The goal of 75% of the p50 is missed,** and the store cannot meet it: the probe's sync is an eighth of that time, and no variant saves more than 2% of it.
At this rate a PUT takes 6.1 to 6.8 CPU-ms on all nodes, against 2.6 at saturation, which points to wake-ups.
