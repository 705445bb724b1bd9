# What an overloaded cluster keeps of its peak

**Problem.** At 2.5 times its peak and during a rebuild, a cluster should refuse promptly, keep 90% of the peak, hold no elections and drop no third copies.
[The write window](bug-overload-drops-third-copies.md) had been measured only with bodies of 16 KiB, on a busy machine.

**Method.** Six nodes with 48 shards and `--memory 512MiB` share four pinned cores of an AMD EPYC, on tmpfs. The generator has four other cores and sends to five nodes.
The peak is that of 256 closed-loop writers over 6 s. The generator then offers 2.5 times that without retries, for 20 s with 4 KiB and 14 s with 64 to 256 KiB,
and the sixth node is wiped after 3 s. Eight further clients time the 503s. Both builds ran at the same time on their own cores, beside a split benchmark on the other sixteen.

## Result

| Three runs with the wipe | 4 KiB, before | 4 KiB, after | 64-256 KiB, before | 64-256 KiB, after |
|---|---|---|---|---|
| Peak, PUT/s | 4,211, 4,522, 4,609 | 4,257, 4,822, 4,724 | 1,885, 1,797, 2,150 | 1,951, 1,841, 2,037 |
| Share of it, % | 67, 68, 75 | 66, 57, 76 | 75, 83, 51 | 75, 71, 50 |
| p50 of a success, s | 1.8, 1.6, 1.4 | 1.7, 1.7, 1.3 | 3.3, 3.2, 3.4 | 3.1, 3.3, 3.3 |
| Its p99, s | 3.5, 3.3, 3.3 | 3.5, 4.4, 3.1 | 6.9, 5.1, 8.9 | 4.7, 5.1, 7.4 |
| p50 of a 503, ms | 13, 15, 16 | 10, 14, 23 | 39, 32, 13 | 41, 25, 15 |
| Its p99, ms | 115, 148, 226 | 161, 101, 216 | 601, 185, 185 | 397, 113, 110 |
| Timeouts of 10 s | 0 | 0 | 0, 0, 137 | 0, 0, 8 |
| Elections | 13, 15, 14 | 13, 12, 14 | 15, 9, 21 | 12, 9, 11 |
| Slow verdicts | 0 | 0 | 2, 1, 4 | 0, 0, 1 |
| Dropped copies | 4,393, 5,629, 4,725 | 4,466, 3,282, 4,504 | 9,063, 9,883, 8,630 | 3,572, 4,289, 3,866 |
| Missing bodies at the end | 0 | 0 | 8,973, 10,759, 11,584 | 8,115, 6,511, 5,127 |
| One run without a wipe: share, % | 73 | 79 | 70 | 68 |
| Its dropped copies; elections | 0; 0 | 0; 0 | 7,199; 0 | 1,498; 0 |

The wiped node led about eight shards, whose elections are counted. The two runs with 50% were simultaneous, so their cause is presumably the machine.
A build that logged one in twenty dropped copies, with 4 KiB, found only two receivers: the wiped node, and learners that had not yet received their replica.

**The goal of 90% is missed, and none of these changes raised the share.** They shorten the tail, and halve the dropped copies of larger bodies.

## Where the time goes

The four cores are 98% busy in every run, so nothing waits except for them. Shares of five nodes' CPU time with 4 KiB and no wipe, from `perf` on a busy machine that kept 82%:

| | At the peak | Overloaded |
|---|---|---|
| Requests for each success | 1 | 2.8 |
| CPU-ms for each success, all six nodes | 1.07 | 1.31 |
| `net/http` and the kernel, outside the handler | 8% | 17% |
| The handler before and after the upload: signature, route, error document | 5% | 14% |
| The upload at the gateway | 11% | 11% |
| Raft groups, with apply | 20% | 16% |
| Writes to peers | 10% | 5% |

A refusal costs about 0.13 ms, or an eighth of a write. If a write costs *w* and a refusal *r*, the share is (*w* - 2.5 *r*) / (*w* - *r*), which gives the measured 80%.
Of *r*, 0.07 ms are the kernel and `net/http`. **So a handler that costs nothing would keep 89%, without a rebuild.** The wipe took six to ten more points.
A larger body does not help, because the refused one must be read: many clients read no response before they have sent everything.

| Not built | Estimated gain | Why not |
|---|---|---|
| Refuse before the signature is checked | 4 points | The audit log and the metrics would no longer name the key or the operation that causes the overload. |
| Write the error document without `encoding/xml` | 1 point | It needs a second encoder. |
| Delay the 503 | none in an open loop | It only slows clients that wait for each answer, and those never exceed the limit. |

## Changes

**Writes that queue for memory.** With 64 to 256 KiB, the chunk memory holds about 270 writes. So the 512 running writes that start the window were never reached, and the rest of the 1,024
waited for memory, with a timeout of 10 s and no estimate. On two cores, 687 of 18,800 requests reached the client's timeout, and copies were dropped without any fault.
Beyond 512 requests, one is now refused before its body is read if that queue is over 2.5 s long, and the queue counts towards the start of the window.
`TestOverloadThatQueuesForMemoryIsRefusedPromptly` covers both.

- **A wrong first step.** The window started above 512 writes, and the refusal held the count at exactly 512. It also ended after a second, because with 256 permits no write waited for one.
- **Still open.** Up to 512 requests are never refused, so a gateway that commits under 80 writes a second still has timeouts: 71 to 1,124 in three runs on two cores of a busy machine.
  The window's minimum of 128 writes is 0.5 s of queue at the replicas here. The copies that finish after their quorum then exceed their memory now and then, which is presumably the 1,498 above.

**Discarding.** `io.Discard` reads 8 KiB at a time, which was 7.0% of an overloaded node's CPU time with 64 to 256 KiB. Up to 32 requests now read 128 KiB, and it is 2.5%. The share did not show that.

**A wrong guess.** `MADV_COLLAPSE` of new buffers took 9% in the first seconds, which looked like churn at the memory limit. Six seconds later it was 2%: the heap had been growing.

[Elections](bug-saturation-causes-elections.md#the-allowance-for-queues) have their own entry.

## At full size

**Questions that one machine cannot answer.** With 90 gateways, each has its own window, and a replica serves all of them. Do they together still refuse promptly at 2.5 times the peak, without elections and lost third copies?
Does a paused node catch up at 15,000 references a second, and does a wipe heal under load on 990 nodes with 7,920 shards?
