# Where the time of one request goes

**Problem.** At 500 PUT/s on a disk the median PUT took 103% of ff7e82e's time, against a goal of 75% and [a floor](request-cost-floor.md) of 61%. Four variants had gained nothing, and nobody knew which step was slow.

**Method.** A build of 3d37c63 wrote a timestamp at 34 points of a PUT and 16 of a GET, in the generator and in all six nodes, to a memory-mapped file for each process. A script joined them by key, chunk ID and
proposal ID, and followed the critical path: the second receipt, and the second log sync. "Typical" is the mean of the requests between p40 and p60, and "slowest" that of the slowest 1%, so each column adds up.
The machine was an idle 32-core AMD EPYC with one virtual disk (ext4 without a journal), and the bodies had 64 to 256 KiB. The limit is `bench/kavrel-floor` with the same timestamps, in the same minute.
The commit "Try timestamps at each step of a request" has that build and `bench/probe.sh`, and the next removes them.

## A PUT at 500 a second, on a disk

Microseconds, from 1,251 requests, of which 13 are the slowest. A second run gave totals of 4,002 and 6,695, and 2,187 for the limit.

| Step | Kind | Typical | Slowest 1% | Limit, typical |
|---|---|---|---|---|
| The generator wakes, sends the header and reads the response | client | 546 | 647 | 481 |
| The body arrives | sending | 74 | 1,021 | 59 |
| Signature, AES, BLAKE3, the response | computing | 328 | 481 | 140 |
| The copy's goroutine waits for a thread, while its parent computes MD5 | waiting | 168 | 212 | |
| The body to a replica, and its receipt | sending | 390 | 567 | 473, with BLAKE3 |
| BLAKE3 and the index row | computing | 140 | 186 | |
| Hand-offs to the writer and to the disk call, and back | waiting | 106 | 135 | |
| Write of the body | disk | 308 | 394 | 304 |
| Its sync | disk | 424 | 451 | 301 |
| The proposal to the leader, and its answer | sending | 346 | 641 | 756 from here on |
| The append to a follower, and its acknowledgement, with Raft's steps | sending | 498 | 709 | |
| Hand-offs to the group, the log writer and Pebble's writer, and back | waiting | 172 | 198 | |
| Sync of the log | disk | 559 | 693 | |
| Encoding and apply | computing | 226 | 530 | |
| **Total** | | **4,284** | **6,863** | **2,515** |

So a typical PUT is 30% disk, 31% sending, 16% computing, 10% waiting for another goroutine, and 13% client. It takes 1.7 to 1.8 times the limit.

- **Why 103%.** It is noise around 100%. Here ff7e82e took 4.18 ms between runs of 4.31 and 4.02. No step of this path has changed since: its six messages and two syncs are the same.
- **No step has more than 0.3 ms of the 1.8 ms above the limit.** The six messages have about 0.6, the hand-offs 0.45, computing 0.45 and the syncs 0.2 to 0.3. A variant that removes one part gains less than two runs differ.
- **The code runs cold.** On tmpfs, a message takes 70 µs in the floor and 125 to 245 in Kavrel. With one processor, which wakes no other thread, it still takes 105 to 220.
  The signature check takes 65 µs here and 26 to 39 on a saturated machine.
- **The slowest 1%** wait for the client's body, in the floor too (1,736 µs in this run). The other steps are a third longer.
- **No step was shortened.** Two variants remain unmeasured on an idle machine: a yield before MD5, so that the copies start first, and no yield before a write below saturation. Together they could gain at most the 0.45 ms of the hand-offs.

## Saturated PUTs, on tmpfs

128 clients, 9,259 PUT/s at 2.50 CPU-ms. The limit took 13,102 at 1.59, with totals of 8,268 and 26,774.

| Steps | Typical | Slowest 1% |
|---|---|---|
| From and to the client | 2,541 | 6,960 |
| Computing, and the arrival of the body | 967 | 3,020 |
| Six messages | 5,271 | 28,557 |
| Hand-offs within a node | 2,181 | 10,469 |
| Write to tmpfs | 570 | 613 |
| **Total** | **11,531** | **49,619** |

87% of the typical time is in steps that wake a thread, and so wait for a core: the nodes use 23 of the 32, and the generator needs others. The slowest requests wait 10 ms for their leader alone to read the proposal.
Only less CPU time for each request shortens that.

## An uncached GET

| Steps | 1,000 a second, disk: typical | Slowest 1% | 31,516 a second, tmpfs: typical | Slowest 1% |
|---|---|---|---|---|
| From and to the client | 413 | 2,735 | 1,591 | 6,619 |
| Signature, two lookups, BLAKE3, AES | 311 | 348 | 221 | 395 |
| The query, the term and the body between nodes | 434 | 2,277 | 1,508 | 4,981 |
| Hand-offs to the disk call, and back | 126 | 752 | 63 | 120 |
| Read | 210 | 474 | 48 | 115 |
| Write of the response | 116 | 638 | 106 | 145 |
| **Total** | **1,610** | **7,223** | **3,537** | **12,375** |

The limit's median at 1,000 a second was 0.77 ms, and Kavrel's 1.55 with its cache hits. The slowest GETs lose their time in the two transfers of the body, not on the disk.

## Unusual traffic

A client with SDK invocation IDs ran each pattern for 2 s against six nodes with 48 shards on tmpfs. The machine had a load average above 100, so only CPU time counts: CPU-ms of all nodes for one request.

| Traffic | CPU-ms | Ordinary counterpart |
|---|---|---|
| PUT of 100 bytes to one key from 64 clients; with a failing condition; versioned and empty | 1.1; 1.0; 0.7 | 1.6 to new keys; 1.1 if empty |
| GET of one key; of an absent key; on a new connection each; with 6,000 connections | 0.24; 0.40; 0.50; 0.31 | 0.44 |
| PUT with 3,000 connections | 0.89, without a refusal | 1.6 |
| Range of 1 byte, 4 KiB and 1 MiB in 64 MiB | 0.96, 0.86, 3.5 | |
| Listing past 100,000 delete markers; 1,000 of 50,000 versions of one key | 14; 46 | 12 to 18 for an empty page, 17 to 28 for 1,000 keys |
| Listing the first page and deleting it, for each eighth of 800,000 markers | 349, 302, 290, 327, 324, 318, 317, 304 | |
| **48 clients download one uncached object of 64 MiB together** | 125 to 166 | 46 if it is cached |
| **DeleteObjects of 1,000 keys** | 210 | |
| **Listing of 1,000 common prefixes that every shard has** | 135 to 178 | 17 |
| **GET of a key whose 50,000 versions were just deleted; a PUT and a DELETE of it** | 5 to 13; 5 to 9 | 0.4; 2.8 |

**Wrong guess:** that deleting from the start of a listing would be quadratic, because each page passes the tombstones of all earlier ones. Pebble compacts tables with dense tombstones, and the cost stayed level.

### One object for many clients

The clients of a gateway reach each chunk together, so all miss the cache before the first read has ended. The object has only three copies, and their disks served most clients separately.
A download now joins a running read of the same window. Bytes read from disks for each byte of the object, one run each on a disk; six gateways make 6 the least:

| Clients; cache | Before | After | Median download before, ms | After |
|---|---|---|---|---|
| 48; empty | 20.0 | 6.9 | 2,233 | 934 |
| 48; full of other objects | 32.5, 32.6 | 14.6, 15.6 | 1,844, 1,597 | 985, 977 |
| 300; full | 24.7 | 15.9 | 5,852 | 4,055 |

The times are from the busy machine. A waiter takes the pieces from the read itself. Waiting and then asking the cache would be simpler, but a full cache refuses a new chunk of 4 MiB, which exceeds its admission window,
and the waiter would then pay for two reads. That refusal also explains the rest of the last two rows: a client that arrives after a read has ended needs another.
Each waiter reserves its own memory as before, and reads by itself if the shared read fails.

### Bulk deletes

In an unversioned bucket, each key opened two iterators over a history that cannot exist, and read the row of its null version. Without those, `BenchmarkApplyDelete` takes 43, 43 and 46 µs for a key
instead of 64, 63 and 64, and 25 allocations instead of 37. Most of the rest is the lookup of the key.

### Left as they are

- **Common prefixes.** Keys are placed by hash, so only each shard can show that it has no other name between two prefixes. That is one seek for each prefix in each shard, here 48,000. The seeks are 28% of the profile,
  and no other part has over 10%. A bucket with a prefix depth has each prefix in eight shards.
- **A key that is written and deleted thousands of times.** Pebble's `Get` of a deleted key steps through all its older entries in the memtables, which was 84% of that profile. A flush keeps only the newest. A GET also passes the tombstones of the history until they are compacted.
  A cache of absent keys in apply would avoid it, but one missed invalidation would make replicas diverge.
- **An empty listing** asks all 48 shards, and its six leaders ask each other for their terms. Those 35 calls cost more than the rows.

## What stands in the way of each goal

| Goal | Measured | What stands in the way |
|---|---|---|
| CPU time of a small PUT, 60% of ff7e82e | 92% | The floor takes 58%, which leaves 0.06 ms for Raft, Pebble, signatures and TLS. They take 0.96. |
| Of a small GET, 58% | 94% | The floor takes 63%. |
| Of a PUT and a GET of 4 MiB, 72% and 62% | 97%, 94% | The floor takes 72% and 63%. [Three quarters](request-cost-limit.md#the-limit) of Kavrel's time are per byte, in the kernel and in the libraries for MD5, BLAKE3 and AES. |
| Median of a light PUT, 75% | 96 to 103% | It needs 1.0 to 1.2 ms less. The disk and the client take 1.8 of the 4.3 ms. Without any hand-off it would gain 0.45 ms, so the six messages would also have to be as fast as the floor's, which have no TLS, encoding or Raft. |
| 3.4 device bytes per client byte | 3.45 | Three copies with headers and padding are 3.11. The rest, 54 KiB for each PUT, probably belongs to its six syncs, which each write whole blocks: the end of the log, an inode, or a block of extents. The goal needs two blocks fewer. |
| 5 times Ceph's PUT/s | 3.5 by CPU time | It allows 1.7 CPU-ms. The floor takes 1.44, and Kavrel 2.39. |
| 6 times Ceph's GET/s | 3.5 to 4.5 | It allows 0.3 CPU-ms. The floor, which has no cache, takes 0.42, and Kavrel 0.46. |

The last two rows are from [the comparison](../docs/performance.md#throughput) of all stores in one series. The host withheld 3.1 cores from Ceph and none from Kavrel, and the rates alone would have shown a gain from 3.3 to 4.4 times that no change explains.
On another machine of that kind, Ceph took 3,472 PUT/s for one second and Kavrel, with the timestamps, 9,259, which is 2.7 times, at 7.39 and 2.50 CPU-ms.
