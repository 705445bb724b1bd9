# Sealed blocks and the read path

**Problem.** f128536 fetched, verified and held a whole chunk. A range of 64 KiB read 61 times its size, and 5,000 slow
downloads evicted each other: 4 disk bytes per byte sent, and 63,000 errors in 20 s. TLS encrypted each body on each hop.

CPU figures are summed over six nodes. Two clusters ran at the same time under the same closed-loop load, because
consecutive runs of one build differed by a factor of two. "VM" is an eight-core machine with a virtual SSD; "tmpfs" is
a busy 32-core machine with four processors per node.

## Format

| Option | Verdict |
|---|---|
| Only the AEAD tag verifies a block | One pass less (13% of a GET), but P2 promises the committed hash. Not built. |
| A Merkle path in each block | One disk operation per range, but no block can be forwarded before the last is hashed. Not built. |
| **Chaining values and tags after the ciphertext** (chosen) | The hash stays plain BLAKE3 of the stored bytes, so repair, the scrub and the segment format did not change. Blocks stay aligned for direct I/O. A cold range costs a second, small read. |

The first version kept the last block's tag in the reference, so the first byte needed the table: three disk operations
per photo. The first block's tag and chaining value make that two, for 34 more bytes. A million synthetic references of
one block take 216 MiB of metadata instead of 163.

Format 1 has the same tree. One whole read yields its chaining values, so it shares the windows and needs no eviction.

## Once, or on each hop

Commit "Try copy-free authenticated records on each hop" has the alternative; it was measured without sealing at the
gateway. CPU-ms for 4 MB on the VM, each beside the chosen design, whose figure is in parentheses:

| | PUT | GET |
|---|---|---|
| Records on each hop | 46.9 (40.7), 34.6 (34.1), 39.4 (32.9) | 17.6 (19.1), 15.3 (16.2), 16.3 (16.9) |
| Sealed, and still inside TLS | 55.0 (36.7), 48.1 (33.7) | 18.0 (16.2), 18.9 (14.1) |

Sealing saves 0.5 to 6.5 ms per PUT, loses 0.6 to 1.5 ms per GET, and encrypts at rest, so it stays. It loses on reads
because half of them are local on six nodes, and those needed no cipher before.

`crypto/tls` reads ahead, so the socket gives it one record at a time. The first version skipped the raw body of a
refused request through TLS, which closed the connection. Existing tests exposed that when the alternative ran them.

## Each change by itself

| Change | Effect | Kept |
|---|---|---|
| Check one tag in four, and decrypt the other verified blocks with CTR | 4 MB GET 8.4 and 8.9 ms against 9.0 and 9.3, tmpfs; no gain on the VM while its cache filled | yes |
| Cache a large chunk from its second read on | Looked like 9% in one cold run. Side by side it gained nothing on tmpfs, and cost 13.7 and 14.1 ms against 9.3 and 9.5 on the VM. | no |
| One cache entry per chunk, not per piece | 1.16 against 1.19 times f128536, within the noise; scattered pieces cannot save a read | yes |
| A download counts as active only until its first byte | errors at 5,000 streams from 10,432 to 0 | yes |
| Socket calls without the scheduler | cached GET 0.87, 0.84, 0.87 to 0.70, 0.72, 0.71 ms | yes |
| Worker pool | cached GET 0.91, 0.93, 0.91 to 0.87, 0.88, 0.86 ms | yes |

The last two had been removed because consecutive runs could not tell them from noise.

## The GET target was a wrong guess

The goal was 60% of f128536's CPU per 4 MB GET. In its profile, the write to the client takes 25%, the disk read 9%,
BLAKE3 12%, and the peer hop 37%, of which AES is 13% and TLS's copies 5%. Sealing moves the AES pass and saves only the
copies; the early first block adds a request. The result is 1.03 times f128536 on tmpfs and 1.21 to 1.27 on the VM, where
context switches take 13% of the profile; their cause was not isolated. With nearly all reads remote, as on 90 nodes, the
ratio should be about a tenth lower, which was not measured.

## 5,000 streams on a busy machine

`kavrel-bench media --workloads video --duration 20s --dir /dev/shm`, while other work overloaded the 32 cores.

| | f128536 | Blocks | Goal |
|---|---|---|---|
| 5,000 streams: errors | 63,791 | 0, 0, 0 | met |
| Their disk bytes per byte sent | 3.95 | 1.03, 1.01, 1.01 | 1.2 met |
| Their share of the offered rate | 23% | 69%, 77%, 82% | missed; no core was free |
| Peak memory of 2,048 MiB | 1,456 | 1,568, 1,552, 1,675 | met |
| p99 of small GETs beside them, s | 3.5 | 1.8, 1.6, 1.3 | |

One run with `--rebuild` on tmpfs gave 5,000 streams 96% of their rate without an error, at 1.13 bytes per byte. Ranges
then read 2.13 bytes per byte, and the first-byte ratio was 1.21.

## Left open

- A saturated gateway delays small requests by a second or more, since nothing gives them priority over streams.
- A new gateway fills its cache with new buffers of 256 KiB, where f128536 reused those of its uploads. The first seven
  seconds of 4 MB GETs cost twice as much CPU on the VM; a profile of an earlier build had 26% in page allocation.
- Read sizes on hard disks were computed, not measured.
