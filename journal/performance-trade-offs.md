# Performance trade-offs

Methods and their noise are in `cpu-per-operation.md`. Each losing design is a commit that the next one removes.

## ReadIndex or a one-round-trip read

With ReadIndex, a lookup is a request to the leader, two heartbeats, two replies and the answer, in two round trips
and through three groups' goroutines. The proof needs only that a quorum was still in the leader's term at some time
after the read began, and it does not matter who collects that. So the gateway asks one more voter for its term while
the leader runs the query. If the gateway hosts a voter, that is a local call. No clock is involved.

| Zipf GET, side by side | CPU-ms | GET/s |
|---|---|---|
| ReadIndex | 0.885, 0.789 | 7,454, 8,339 |
| **Confirmed by the gateway** (chosen) | 0.662, 0.619 | 9,817, 10,224 |

ReadIndex stays: for listings, for a leader that has not applied an entry of its term, and when the other voter is
in another term, in its start-up check or silent for 10 ms. A paused follower therefore adds 10 ms and a second query
to about half of its shards' reads until the transport suspects it. Sending ReadIndex heartbeats to only one follower
has the same fault and keeps the second round trip, so it was not built.

## Fan-out or bodies through the leader

Commit "Try sending bodies through the leader". It has no bound on the third copies, which favours it.

| | CPU-ms per PUT, tmpfs | p50 at 500 PUT/s on disk, ms | p99, ms |
|---|---|---|---|
| **Fan-out** (chosen) | 3.52, 3.75, 3.46 | 5.15, 4.90, 4.95 | 11.9, 15.4, 10.3 |
| Through the leader | 3.92, 3.96, 3.43 | 5.47, 5.52, 5.69 | 21.0, 16.8, 15.9 |

On six nodes, forwarding sends 2.83 copies over the network instead of 2.5, and adds a hop. It would win only where a
gateway's uplink is the limit, which one machine cannot show.

## The Raft log in Pebble or in its own file

Commit "Try the write path of a dedicated Raft log" writes checksummed batches over a preallocated file. It has no
index, truncation or recovery, so it is an upper bound of the gain.

| | CPU-ms per 4 KiB PUT, tmpfs | 4 KiB PUT/s on disk | p50 at 500 PUT/s on disk, ms |
|---|---|---|---|
| **Pebble** (chosen) | 1.05, 1.09, 1.10 | 7,877, 6,743, 7,556 | 5.15, 4.90, 4.95 |
| Dedicated | 1.05, 1.10, 1.02 | 7,627, 7,352, 7,662 | 4.95, 4.90, 4.95 |

The bound is within the noise, although the dedicated log's syncs change no file metadata. Runs of 3 to 4 s understate
the cost of compacting log entries.

## Multi-buffer MD5

Commit "Try multi-buffer MD5" uses `minio/md5-simd`. It cost 3.39, 3.32 and 3.49 CPU-ms per PUT, against 3.09, 3.08 and
3.09 for **`crypto/md5`** (chosen). The microbenchmark's 91 µs instead of 260 needs 16 streams at once. A node at 1,500
PUT/s hashes 0.4 streams on average, so it pays for the library's copies and hand-offs and fills no lanes. It might
win for a gateway with many concurrent large uploads, which was not measured.

## Profile-guided builds

Quiet machine, tmpfs, CPU-ms in three alternating runs, with a profile of these same workloads:

| | PUT | PUT of 4 KiB | Zipf GET |
|---|---|---|---|
| **Plain** (chosen) | 3.37, 3.02, 2.79 | 1.07, 1.03, 0.98 | 0.53, 0.52, 0.47 |
| PGO | 3.07, 2.93, 2.82 | 1.09, 1.03, 1.01 | 0.53, 0.49, 0.51 |

The time is in assembly, the kernel and cache misses, and a first PGO build takes four CPU-minutes, so no `default.pgo`
is committed. To try again:

    kavrel-bench throughput --dir /dev/shm --workloads put,put-4k,get-zipf --profile-dir .
    go tool pprof -proto *.prof > cmd/kavrel/default.pgo

## Not built

- **Streaming of 4 MiB chunks.** A chunk is still received whole before it is sent on. Streaming would shorten one
  upload's latency by its transfer time, but not raise a rate that the disk limits. A lone upload of 4 MiB takes 22 to
  23 ms on disk, of which MD5 is 6.6 ms.
- **Kernel TLS,** which would remove four copies per transfer. The test kernel lacks it.
