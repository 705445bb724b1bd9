# Huge pages for direct I/O

**Problem.** With the disk 99% busy, six nodes wrote 856 MiB/s (1,719 PUT/s), while `kavrel-bench disk` gave 1,301.

**Wrong guess: too many syncs.** The device counters showed only 404 flushes a second, and one batch in flight instead
of two changed nothing (1,809 and 1,534 PUT/s against 1,817 and 1,936).

**How it was found.** An experiment against TLB misses advised the whole Go heap to use huge pages. CPU per write hardly
moved, but the write rate on disk doubled. A buffer on the heap is physically scattered, so direct I/O needs one DMA
segment per 4 KiB, and this virtio disk takes 254 segments per request. Why its cost follows the segments was not isolated.

Alternating 3 s runs, 16 shared cores, ext4 on a virtual disk:

| Variant | PUT/s, 64-256 KiB | PUT/s, 4 MiB | `kavrel-bench disk`, write and read MiB/s |
|---|---|---|---|
| Heap buffers | 1,939, 1,913 | 81, 109 | 1,251 and 878 |
| Whole heap advised at start | 3,898, 3,340 | | |
| **Copy through a 16 MiB staging area** (chosen) | 3,768, 3,688 | 156, 162 | 2,515 and 2,235 |

- The advised heap needs no copy, but the runtime's scavenger splits its pages and the kernel refills them outside the
  memory limit. Slabs of buffers would let one cached chunk hold 2 MiB. Neither effect was measured.
- The copy did not show in CPU per write (3.05 and 3.09 ms against 3.15 and 3.52). It was not measured on a physical
  NVMe disk, where it may be a small loss. tmpfs bypasses it, and so does a transfer that finds every slot in use.
- **The disk's limit moved too.** The disk benchmark shares this code, so every ratio to the limit uses the higher
  figure. fio needs huge pages to reach it (not tested). The gain depends on the host: on a second machine, where the
  limit rose from 1,449-1,912 to 2,764-2,806 MiB/s, all changes together took PUT from 3,109-3,765 to 4,390-4,579 a second.

## The heap

A server now advises the first half of its memory limit at start, by allocating and freeing that range once. The runtime
fills the heap in address order and releases it from the top, so refilled pages should be rare there. That saves 2 to 7%
of a small PUT and 7 to 12% of a GET in runs of 5 to 15 s ([small-object-cpu](small-object-cpu.md)).

Part of the gain is fewer page faults while the heap grows, which a long-running node does not have. At `--memory 256MiB`,
where the heap is full within a second, one run gave 0.98 for a small PUT and 1.00 for a 4 MiB PUT and a GET. Peak memory
in those runs rose from 189, 205 and 201 MiB to 206, 215 and 204. Compaction stalls on a fragmented machine were not measured.

One allocation of the whole range was a mistake. The runtime clears all of an allocation if any part of it has been used, which happened in about half of the starts:
a peak of 916 MB and 1.5 to 3 CPU-seconds at `--memory 2GiB`, against 56 MB and 0.2. A restarted node paid that before it could rejoin. The range is now allocated in pieces of 16 MiB.
