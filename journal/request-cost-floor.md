# A measured floor of a request's cost

**Problem.** [request-cost-limit](request-cost-limit.md) argued from profile shares that the goals for CPU time are out of reach. Shares cannot show that: they hide what a pass costs
because its bytes are cold, and the floors from single-core rates were too low. The goal for the latency of light writes had no floor at all.

**Method.** `bench/kavrel-floor` is a store with only the work that the design requires. A PUT is MD5, AES-CTR, BLAKE3 at the gateway and at each remote replica, three synced writes, and the messages and syncs
of one log entry. A GET is a read, BLAKE3, AES-CTR and one request for a term. Each piece of 256 KiB passes all steps while it is in the cache. A connection carries one request, so no goroutine hands a message to another.
It has no signatures, peer TLS, Raft, database, cache, limits or timeouts. It keeps `net/http`, Go's scheduler and the same libraries, so it bounds this design in Go, and no other.

## Result

`DURATION=2s OBJECT_COUNT=20000 bench/compare.sh`, six nodes on tmpfs, the three stores alternately on an idle 32-core AMD EPYC. CPU-ms over all nodes:

| | ff7e82e | Now | Floor | Now over ff7e82e | Floor over ff7e82e | Goal |
|---|---|---|---|---|---|---|
| PUT, 64-256 KiB | 2.66, 2.79, 2.80 | 2.57, 2.47, 2.70 | 1.61, 1.76, 1.55 | 0.92 | 0.58 | 0.60 |
| Uncached GET | 0.70, 0.71, 0.71 | 0.67, 0.63, 0.70 | 0.45, 0.47, 0.44 | 0.94 | 0.63 | 0.58 |
| PUT, 4 MiB | 44.0, 44.8, 44.8 | 43.4, 42.9, 46.0 | 32.4, 32.8, 32.0 | 0.97 | 0.72 | 0.72 |
| Uncached GET, 4 MiB | 11.8, 13.4, 12.5 | 11.5, 11.8, 12.2 | 7.9, 8.0, 8.0 | 0.94 | 0.63 | 0.62 |
| p50 at 500 PUT/s on a disk, ms | 4.31, 4.57, 4.35 | 4.39, 4.81, 4.48 | 2.65, 2.57, 2.92 | 1.03 | 0.61 | 0.75 |

- **Three of the four goals for CPU time are at or below the floor.** That of a small PUT leaves 0.06 ms for Raft, Pebble, signatures and TLS, which with the rest take 0.96.
  The floors from single-core rates, 0.85, 0.18, 22 and 4.5, were too low by a factor of 1.5 to 2.5.
- **The goal against Ceph for PUTs is above the floor too.** In one series the floor took 12,588 PUT/s and Ceph 2,716 to 2,937, which is 4.4 times, against a goal of 5.
  For Zipf GETs it is no bound, since it has no cache: 38,333 a second against Kavrel's 37,021. Six times Ceph's 12,708 would allow 0.42 CPU-ms on all 32 cores, including the load generator.
- **The goal for the p50 is missed, and the floor does not excuse it.** It allows 0.6 ms above the floor, and Kavrel takes 1.8. All removable hand-offs that were tried, with a prewritten log, lowered the median by 0.13.
  The rest was not isolated. At this rate a PUT takes 7.0 CPU-ms against the floor's 4.0, so code on cold cores is the suspect.
- **Wrong guess in the earlier entry:** that work per byte is 36% of a small GET and 51% of a PUT, and so the rest could go. With its few messages and wake-ups the floor is 67% and 63% of today's cost.

The p50 is that of rounds of 1 s, taken in turn on seven running clusters. The disk had used up its burst in two further rounds, in which every build took 3.6 to 183 ms.
Device bytes per client byte, from `/proc/diskstats` over 3 s and a final sync, were 3.44 and 3.46. Three copies with their headers and padding are 3.11 of that.

## Hand-offs

Below saturation a PUT causes 65 to 90 context switches on all nodes, and a GET 13 to 17. At 800 PUT/s, a third of the thread wake-ups come from the runtime itself: a disk call wakes
its monitor thread, and a thread that leaves the poller wakes another. The floor has about as many switches as Kavrel when both are busy.

| Variant | p50 at 500 PUT/s on a disk, ms | CPU-ms |
|---|---|---|
| Unchanged | 4.39, 4.81, 4.48 | 6.98, 7.29, 6.99 |
| A: the caller writes a lone frame itself, the request's goroutine sends the copies, and the writers of log and bodies yield only in a burst | 4.35, 4.39, 4.57 | 6.98, 6.91, 7.32 |
| A, and disk calls on the caller's goroutine, which a hung disk would block | 5.05, 4.39, 4.48 | 7.53, 6.94, 7.07 |
| B: Pebble's log written with zeros beforehand | 5.42, 4.66, 4.53 | 7.79, 7.25, 7.06 |
| All of them | 4.44, 4.35, 4.22 | 7.02, 7.04, 6.70 |

The commit "Try writes on the calling goroutine" has A without the yields, and the next removes it. Two saturated clusters side by side on tmpfs, the second with A:

| | Unchanged | A |
|---|---|---|
| PUT, CPU-ms | 2.69, 2.64, 2.85 | 2.67, 2.74, 2.73 |
| PUT/s; p99, ms | 4,331, 4,429, 4,258; 42, 47, 38 | 4,904, 5,056, 4,817; 39, 34, 33 |
| GET, CPU-ms | 0.769, 0.675, 0.674 | 0.772, 0.692, 0.683 |
| GET/s | 13,336, 14,822, 14,607 | 13,443, 15,407, 15,217 |

A wins a larger share of contended cores at the same cost per request. That may mean a lower latency under load, but the run had no control with two equal builds. On an overloaded machine A cost 1 to 3% more
CPU time, probably because fewer frames share a write. It is the first thing to measure again.

## Processors

Alternating runs on the idle machine, whose host was busy. The build had the first part of A.

| | Adjusted count | Fixed count |
|---|---|---|
| p50 at 500 PUT/s on a disk, ms; two processors | 4.35, 5.15, 3.86 | 3.94, 4.57, 3.50 |
| Its CPU-ms | 6.67, 6.74, 6.25 | 5.94, 6.17, 5.29 |
| Saturated PUT, CPU-ms; four processors | 2.76, 2.37, 2.37 | 2.31, 2.28, 2.40 |
| The same with three | | 2.23, 2.31, 2.23 |

Two processors save a tenth of the p50, which is more than all of A. The minimum stays at four: the count reacts after 250 ms, and a rebuild's disk calls would take both processors until then. That cost was not measured.

## Tried without a gain

CPU time over that of the unchanged build, side by side at equal rates on an overloaded machine. Equal builds differed by up to 3%.

| Variant | Result |
|---|---|
| `SO_RCVLOWAT` during the read of a body, so that one wake-up takes 256 KiB | 1.04 and 1.05 for GETs and PUTs of 4 MiB, 1.00 and 1.01 for small ones. The switches did not fall. |
| No cache admission, so that buffers stay warm | 1.04, 1.03 for a GET of 4 MiB |
| That, with windows of 256 KiB or 1 MiB, as the floor's pieces | 1.41, 1.41 and 1.23, 1.13: each further request costs more than its warm bytes save |
| No forwarding of fragments; alternating runs on the idle machine, with the first part of A | 43.2, 41.0, 40.8 CPU-ms for a PUT of 4 MiB against 40.7, 44.6, 40.8 |

Not built:

- **`io_uring` for bodies** would end the monitor thread's polling, which is 2 to 3% of a saturated profile and 10% at 500 PUT/s.
- **Appends to the third voter in batches** would save two messages and a sync, but every commit would then wait for one particular follower.
- **`sendfile`** from a file with direct I/O reads into scattered pages, which [halves a virtual disk's throughput](huge-pages.md).

One small change stays: the header limit skips the rest of each line. Its scan was 0.6% of a small GET, which is below what a run can show.

## Other operations

boto3 against six nodes on tmpfs with 100,000 small objects, on a machine with a load average of 50 or more. The times include the client's parsing.

| Operation | Median, ms | CPU-ms, all nodes |
|---|---|---|
| PUT, GET, copy and delete of 4 KiB or 160 KiB; a range of 4 KiB or 1 MiB | 3.8 to 6.4 | 3.3 to 7.6 |
| PUT, GET and copy of 8 MiB | 68, 53, 30 | 122, 42, 72 |
| 256 MiB: multipart upload, ranged download, CopyObject, copy in parts | 1,618, 948, 352, 642 | 3,335, 1,220, 1,500, 2,521 |
| Listing of 10 keys; of 1,000 keys; of 1,000 prefixes | 17, 134, 169 | 16, 35, 277 |
| Listing of 1,000 versions, probably beside the scrub's first pass | 184 | |
| DeleteObjects of 1,000 | 87 | 296 |
| Lifecycle expiry of all objects, from about a second after the restart that starts a scan | 3,000 | 12,400 |
| `status` | 126 | 139 |
| `verify` | 4,577 | 29,375 |

`verify` was the worst: 98 µs for a copy of 1 KiB. Each copy had a goroutine, two index lookups, and an open and a close of its segment. Batches of up to 4 MiB now share those, and only a copy that
fails takes the former path, which decides about quarantine. For 25,000 objects of 4 KiB:

| | Before | After |
|---|---|---|
| Time, ms | 1,864, 1,644, 1,920 | 1,091, 732, 822 |
| CPU-ms | 7,676, 6,857, 7,218 | 3,816, 2,486, 2,629 |

A running `verify` holds up to 16 MiB of bodies for each page, as it did for bodies of 4 MiB before. Left as they are:

- The background scrub opened a segment for each body. Without clients, its pass over 300,000 copies of 1 KiB took about one core of the six nodes. It [now reads batches](cheap-rebuilt-replicas.md#the-scrub-of-small-bodies).
- A listing with a delimiter gets each prefix from every shard, unless the bucket has a prefix depth.
- A delete reads five or six rows on each replica.
