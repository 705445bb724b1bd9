# The cost of large bodies, and their neighbors' latency

**Problem.** At aa45179 a GET of 4 MB cost about as much CPU as in f128536, and a PUT 89%. Beside 5,000 streams small GETs took
seconds, and beside slow uploads the p99 of fast clients was 3 to 8 times its usual value.

## Passes over each byte

A profile showed that a pass costs what its cache misses cost. CPU-ms per 4 MiB on a busy Intel machine:

| | Copy | BLAKE3 | AES-GCM | AES-CTR |
|---|---|---|---|---|
| In the cache | 0.1 | 1.0 | 1.3 | 1.1 |
| From memory | 1.5 | 3.3 | 4.3 | 3.6 |

Touching or prefetching a block first saved at most 0.7 ms of a hash, and huge pages nothing. So the changes remove passes.
Each row includes those above it. `kavrel-bench media --workloads cpu`, disk, CPU-ms over six nodes:

| | PUT, eight AMD cores | GET | PUT, Intel | GET |
|---|---|---|---|---|
| f128536 | 46.8, 39.2, 38.9 | 11.9, 11.5, 9.3 | 77, 76 | 22.5, 22.5 |
| aa45179 | 36.7, 32.9, 31.7 | 10.9, 9.4, 9.3 | 67, 66 | 19.9, 22.1 |
| Readers check tags, not chaining values | 33.4, 32.7, 34.9 | 8.9, 8.6, 8.1 | 70, 67 | 19.2, 18.2 |
| Large buffers on huge pages, no staging copy | 30.6, 31.8, 31.2 | 8.5, 8.9, 7.4 | 63, 61 | 17.3, 19.2 |
| Replicas hash each 256 KiB on arrival | 28.5, 26.5, 29.6 | 9.0, 9.5, 7.8 | 55, 57 | 17.4, 20.5 |

Sealing into a scratch block and copying it gave 50 and 54 on Intel, and no clear gain on AMD (27.4, 27.6, 29.4 against
27.4, 30.2, 29.2). It was not kept. Sockets are 45 to 56% of what remains of a GET. Decrypting each piece just before its
write might save another tenth, but a bad block would then have to restart a window that is partly sent. Not built.

**Why a tag suffices.** The committed hash covers the block table, which holds the tags, and the reference holds the first tag.
The key is random per chunk and the nonce is the block's index. So rot, a misplaced block or a forgery without the key passes
with a probability below 2^-115. Receipts, repair, the scrub and the check after a reader's report still hash every byte. What is
lost: someone with a chunk's key and write access to a body disk or the peer network can forge a block. References lose the
first chaining value, 34 bytes.

## Streams

Every stream had a read of 64 KiB in flight, so a small request waited behind thousands. Reads that continue a large download
now take a lease. 5,000 streams on eight saturated cores, tmpfs:

| Reads in flight | Share of the rate | Small GET p50, ms | p99, ms | Errors |
|---|---|---|---|---|
| aa45179 | 44%, 45% | 1,342, 976 | 3,488, 4,131 | 277, 794 |
| Unbounded, with the changes above | 47%, 53% | 1,355, 1,100 | 3,594, 3,286 | 443, 529 |
| 128, 64, 32, 16, on an earlier design | 67%, 73%, 70%, 69% | 242, 120, 66, 20 | 816, 415, 343, 108 | 0 |
| 256, of which 32 recent | 62%, 66% | 21, 20 | 126, 97 | 0 |
| **256, of which 16 recent** (chosen) | 50%, 64% | 10, 12 | 105, 120 | 0 |
| 256, of which 8 recent | 60%, 57% | 4.6, 4.2 | 75, 31 | 0 |

The third row and the second run of the second had the assembly cipher that was later removed. On 32 cores, 8 leases gave 99%,
94% and 77% of the rate, and 16 gave 97% and 99%.

A fixed 16 would cap the throughput of slow disks, so that lease expires after three lookups, which involve no body disk. With the disk
capped at 5,000 IOPS, streams got 1,154 and 1,129 MiB/s instead of 318 and 314, because queued streams leave memory for reads of
256 KiB. The small GETs' p99 was 0.17 s instead of 11. The bound of 256 matters at 1,500 IOPS: 263 and 289 MiB/s against 179 and 112.
These runs had 32 recent leases.

- Extra memory for small downloads, so that they need one read, gained nothing (p50 10 and 12 ms against 7 and 9). Removed.
- The generator slept between a read and its verification. Verifying first cut its user time from 62 and 56 s to 35 and 36,
  and its total by 21% and 10%.

## Slow uploads

400 clients and six four-core machines. A second cluster on the same machines got only fast clients. Fast PUTs' p99 in ms:

| Variant | Alone | Beside the uploads | Second cluster |
|---|---|---|---|
| 256 KiB per chunk every 10 ms, as before | 30†, 32†, 28, 106‡ | 197, 211, 171, 527 | 180, 231, 150, 427 |
| Separate connections and disk queues for large bodies | 40†, 26†, 49 | 90, 195, 262 | 91, 193, 215 |
| Those, without pacing | 37†, 27† | 112, 173 | 110, 171 |
| 256 KiB every 30 ms | 32 | 260 | 242 |
| Floor: no chunk completes; even TCP flows send 125 MB/s | 31, 42 | 65, 60 | 68, 56 |
| **One even flow per gateway** (chosen) | 235‡, 75‡, 63‡ | 2,945, 231, 146 | 3,815, 217, 143 |

† The slow clients ended 12 s early by mistake. ‡ The hosts were busy, as the baseline shows.

The guess that small bodies wait on a connection or in a disk queue was wrong: the second cluster shares neither. Commit "Try separate
connections and disk queues for large bodies" has that code. The floor showed that bursts cost a factor of three, which led to the even
flow. Its evidence is weak: ratios of 12.5, 3.1 and 2.3 against 5.0 to 6.6, on hosts whose speed was changing.

## Final runs

`docs/performance.md` has the table. Its first round had much higher p99 values than the other two, and f128536's PUT on tmpfs cost twice as
much then. Page faults of a fresh virtual machine are the likely cause, which was not isolated. Memory reached 2,017 of 2,048 MiB during
rebuilds, against 1,712 before; huge pages are the suspect, also not isolated. The first byte of 4 MB took 2.2 to 2.5 ms against
1.4 to 1.5, and a PUT of 4 MB at 1 Gbit/s 56 to 57 ms against 40 to 41. Neither was profiled.

`mix`, 1 GB, on the busy Intel machine's disk, without an error; p50/p99 in ms:

| | PUT | GET | First byte |
|---|---|---|---|
| Healthy | 8.5/399, 10.9/399, 9.5/399 | 2.9/65, 2.8/57, 2.9/61 | 1.9/26, 1.7/29, 1.9/31 |
| During rebuilds | 49/599, 46/703, 57/824 | 3.2/76, 3.5/144, 3.3/89 | 1.4/33, 1.6/58, 1.3/37 |
