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

**Method.** 90 servers and 34 generators were shared virtual machines of four cores, at 2742db86, with the [first version](bug-large-uploads-collapse-under-overload.md) of the refusal of large uploads.
The generators chose the least busy gateway, and sent 2,700 GET/s too. One node was wiped after 4 s. Each case ran once, and no answer was wrong.

| For 25 s | 4 KiB | 4 MB | 4 MB, `--memory 512MiB` | 4 MB, disks of 60 MiB/s, for 30 s |
|---|---|---|---|---|
| Closed-loop peak, PUT/s | 86,400 | 1,290 | not measured | 470 by arithmetic |
| Offered | 216,000 | 3,130 | 3,130 | 1,190 |
| Committed | 111,000 | 1,240 | about 1,000 | 330, and more after their timeouts |
| Failed without a 503 | 0 | 2,984 | 1,080 | 7,255 |
| p50 and p99 of a 503, s | 0.02, 0.08 | 0.7, 5.3 | 0.2, 2.2 | 0.2, 2.4 |
| GET p99, s; at the peak | 0.39; 0.27 | 4.6; 0.72 | 1.6 | 2.1 |
| Elections, of which about 8 replace the wiped leaders | 14 | 175 | 73 | 166 |
| Dropped copies | 17,440 | 12,559 | 10,869 | 2,703 |
| PUT p99 from 5 s after the load, s | 0.06 | 5.3 | not measured | 5.0 |
| `wait-healed`, s from the wipe | 17 | 10 shards left at 45 | not measured | 40 |

- **Small bodies meet the goals,** except for six elections. Release 0.4.0 had 23,793 timeouts, 434 elections and 563,000 dropped copies at half this rate. The backlog stayed under 800 after the rebuild.
  The committed rate exceeds the peak because 8,704 closed-loop writers did not saturate the cluster, so the offer was nearer twice the true peak.
- **Photos keep their throughput, but not their third copies.** The links are the limit, and a refused body still crosses one. Machines differ by a factor of two, and the slower ones count as slow: 1,395 verdicts, and 156 at the peak itself.
  The wipe also met a cluster that was still refilling that node from the run before.
- **A shorter queue is no cure.** A quarter of the memory runs a quarter of the chunks at once. That brought GET p99 to 2.3 times the peak's, but dropped as many copies and lost a fifth of the throughput.
- **On slow disks the memory itself is a queue** of 6.5 s, so with 2.5 s before it the median is 8 s. A window that counts bytes would be the next attempt.

**A paused node at 15,000 PUT/s** of 64 KiB: after 20 s it lacked 8,781 bodies, and healed 7.7 s after its resumption. No request failed, and PUT p99 over all shards was 131 ms.

**990 nodes,** eleven on each machine, with 7,920 shards: `cluster init` took 8 s. At 15,000 PUT/s the machines' cores were the limit, with a PUT p99 of 1.2 s and 680 elections in 66 s.
No request failed at the eleven generators whose results could be fetched, and the backlog never exceeded 107 bodies in samples 6 s apart. But `wait-healed` took 45 s after one wipe, which is until the load ended.
Its output was lost. Presumably each round had some node that answered late, as in the [earlier run](thousand-nodes.md).

**Ten minutes on six nodes,** with 1 KiB and the default memory: 62% of the peak, 5.8 million 503s and no timeout. One of 21,092 timed 503s came after 5 s, and the others' p99 was 0.6 s.
After the rebuild there was no election, dropped copy or backlog. Memory peaked at 1,518 MiB, GET p99 was 5.5 times the peak's, and latency was usual 5 s after the load.
