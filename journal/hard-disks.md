# Repair on a node with twelve hard disks

**Problem.** A disk of 18 TB should be rebuilt in 3 h, and a node of 200 TB in 2 h. Nothing had measured the store with many slow disks.

**Method.** `TestRepairUsesAllHardDisksWithinTwiceTheClientLatency` runs the real store on simulated time. Each disk seeks in 8 ms and transfers 210 MB/s, and a sync
of new blocks costs three seeks. A second model adds a write cache of 64 MiB, which a sync drains. Bodies have 4 MB. Clients send 20 writes and 20 reads per second.
Ranges cover 3 runs of the old code and 16 of the new. **No physical hard disk was measured.**
The p99 figures are from a variant of the test, which itself checks p95. `TestNodeWithTwelveDisksLosesOneAndThenAll` heals real directories on one disk, so it gives no rate.

| Case, with the repair calls in flight | Before, MB/s | After | Client write p50, p99 before, ms | After |
|---|---|---|---|---|
| No repair | | | 43, 66-90 | 43, 62-97 |
| Receiver with 11 disks and no clients | 1,725-1,733 (300) | **1,874-1,898** (200) | | |
| The same with clients, cached (150) | 1,506-1,508 | 1,261-1,270 | **81-84, 119-142** | 43, 88-110 |
| The same, uncached | 1,483-1,485 | 1,377-1,382 | 50-51, 96-100 | 52-53, 92-110 |
| 12 cached disks, 50 writes and 50 reads per second (150) | 1,322-1,324 | 1,155-1,164 | **84-87, 152-157** | 53-58, 125-138 |
| Source with 12 disks and no clients (96) | 1,182-1,272 | **1,648-1,695** | | |
| The same with clients | 1,068-1,120 | 1,250-1,450 | 52-54, 79-100 | 50-52, 79-111 |
| Source and receiver at once, cached, both rates summed (96 each) | about 1,270 | about 1,540 | 59-61, 135-144 | 51-52, 86-99 |

The uncached receiver lost 7%, and the cause was not isolated.

## What each change gains

| Change | Effect by itself |
|---|---|
| The pieces of one transfer stay adjacent: after a piece, the scheduler keeps the disk for its successor for up to 1 ms | A source without clients and with 48 calls: 748 to 1,238 MB/s. Concurrent reads had made each piece seek. |
| No transfer starts beside the last piece of a read | A source without clients, with the race detector's random goroutine order: 1,473-1,491 to about 1,660 MB/s. Both had started at once, and each time that the new transfer reached the disk first, it cost two seeks. The normal order hid this, and its rate is unchanged. An uneven placement was the first guess, but each disk held 40 bodies. |
| Batches of 32 MiB instead of 16 on a node without client writes for a minute | The second row. 64 MiB gave 2,010 MB/s. |
| Repair avoids the disks of the latest client writes, up to a quarter, and clients prefer disks without repair | The third row: the p50 ratio falls from 1.9 to 1.0, for 16% of the rate. |
| The choice of a disk and the enqueueing are one step | Concurrent calls all saw the same idle disk. In one run, one disk took most of 480 bodies, and reads then waited for 1 s. |

`GetMany` also reads all disks at once, and reads through a gap that takes less time than a seek. Neither matters for single bodies of 4 MB, and neither was measured.

- **Wrong guess: separate disks speed repair up.** Without a cache they only cost: 1,200 to 1,380 MB/s, for a p50 ratio of 1.0 instead of 1.2. With one, a client's sync
  waits for repair's whole batch. So only disks that take writes faster than any platter are set aside.
- A third of the disks gave 1,130 MB/s. With a quarter, each overflowing client write first displaced a disk that had just drained, and p50 stayed at 82 ms;
  drained disks now keep their role.
- Large batches were first chosen per disk. A client write that overflowed to such a disk then waited for 64 MiB, and p99 reached 329 ms.
- The rate follows the bytes that the callers keep queued, since they set the batch size: 32 calls gave 1,220 MB/s on twelve disks, 150 gave 1,970, and 300 gave 2,160.

## Arithmetic before streams

| Loss | Rate | Time |
|---|---|---|
| One disk of 18 TB, onto the other eleven, no clients | 1,880 MB/s | 2.7 h |
| The same beside 80 MB/s of client writes and as much of reads | 1,260 to 1,380 MB/s | 3.6 to 4.0 h |
| A node of 200 TB, spread over 89 nodes that each read and write 600 MB/s beside clients | 53 GB/s | 1.0 h |
| The same with only the 59 nodes of four zones as receivers | 35 GB/s | 1.6 h |
| The same node, refilled in place beside clients | 1,400 MB/s | 40 h |

One disk needs 1,670 MB/s, which is 72% of the raw rate of eleven disks, and a link of 15 Gbit/s. So it meets 3 h only under a light load, unless other nodes take some of its shards.
All rows assume that repair keeps that many calls in flight, at 4 MB of memory each.

## Streams

The rates above needed 150 to 200 bodies in memory, or `--memory 6GiB`, because a body stayed there until its batch's sync. So memory bounded the batch, and the three seeks of a sync took 13 to 23% of the disk.
`Store.Stage` now returns once a body is written, and its caller waits for the sync without the bytes. A writer appends steps of 4 MiB and syncs after 256 MiB. A failed sync loses nothing, since repair fetches those bodies again.

The test now has the 51 bodies of the default `--memory 2GiB`, each of which first spends 50 ms in a fetch. Ranges cover eight runs.

| Case | Before, with 150 to 200 bodies, MB/s | Now | Client write p50, p95, ms | Without repair |
|---|---|---|---|---|
| 11 cached disks, no clients | 1,880 | 1,977-1,981 | | |
| The same, uncached | | 2,136 | | |
| 11 cached disks, 20 writes and 20 reads per second | 1,261-1,270 | **1,669-1,675** | 43, 79-84 | 43, 53-59 |
| The same, uncached | 1,377-1,382 | 1,821-1,827 | 50, 77-83 | 43, 70 |
| 12 cached disks, 50 of each | 1,155-1,164 | 1,353-1,369 | 43, 84-91 | 43, 68-70 |

So 18 TB take 2.5 h without clients and **3.0 h** with them, or 2.3 and 2.7 h without write caches. With two disks set aside, the other nine can give at most 1,770 MB/s beside the reads.

- **A stream keeps a write cache full,** so a client's sync on that disk would wait 320 ms. Therefore a node with at least four such disks always sets one aside, and a smaller node uses no stream on them.
  A client's write goes to a streaming disk only once 32 MiB wait for each of the others.
- **A quarter of the disks was then too few.** At 50 writes a second, p95 was 125 to 148 ms against 70, at 1,540 MB/s. Now the count follows the clients' disk time, up to half of the disks.
- **A full cache looks like none,** so the scheduler remembers one write that was faster than a platter.
- **The steps must stay adjacent.** The first version reached 1,536 MB/s without clients, because an audit read one header between any two steps. That audit came from the model, which dropped the footers, but compaction would do the same.
  Now other background work gets a turn every four steps. The two fixes were measured together.
