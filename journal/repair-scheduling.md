# Repair scheduling

## Problem

The [pacer](repair-pacing.md) inferred one rate per node from client latency. It broke P4 in one rebuild of six. A slow pace shrank its batches
until a hard disk spent all its I/Os on 23 MiB/s, and a stall during repair counted as time without repair. Chunks with one copy had no priority,
a slow source kept its last fetches, and every replica woke once a second.

Disks now schedule their own I/O. This entry covers the rest: the order of batches, the choice of sources, and the links.

## Method

- **Model:** the tests of `internal/repair/schedule`, a discrete-event simulation with first-in, first-out interfaces and seeking disks. Its 1 Gbit/s
  link has no jitter and clients use a quarter of it. Their p50 and p99 are 4.6 and 6.7 ms without repair, which leaves less slack than any test machine.
- **Machines:** four-core virtual machines whose network is a tunnel that costs CPU. The shortest round trip is about 1.3 ms, and the usual one twice that.
  Other parts of the write path changed between the builds, and most variants ran once, so small differences mean nothing.

## Each part's own gain, in the model

Measured on the build of "Count the bodies that repair fetched from their last copy", by removing one part at a time.

| Part | Case | Without | With |
|---|---|---|---|
| Pacing at the source | client p99 beside five sources | 488 ms | 12.3 ms |
| Hedging | 1,000 MiB, from a source at 100 MiB/s and one at 0.1 | 84 s | 10.0 s |
| Weights | end of the one-copy third, as a part of the heal; a link or the cap is the limit | 1.0 | 0.37 to 0.38 |
| A window that grows from two fetches | sources 100 ms away, link of 250 MB/s | 140 MB/s | 239 MB/s |
| The floor | 2.3 GiB over a link that clients use to 97% | 28 min | 6.3 min |
| Calibration | added p50 a minute after the jitter has ended | 2.05 ms | 0.87 ms |
| The ambient delay | exponential jitter of 6 ms | 16 MB/s | 35 MB/s |
| Negative samples, added later | the same | 35 MB/s | 66 MB/s |

## The rate

A batch of 4 MiB at line rate is a queue of 33 ms on 1 Gbit/s, so a window of batches cannot bound the delay. Pulling small pieces would need staging at the
source and a copy at the receiver. Instead the source writes slices of 1 ms at a rate that each probe updates.

1. **A fixed number of queued bytes over the delay above the shortest round trip,** as in FAST TCP. It needs no baseline and never starves. One receiver on
   1 Gbit/s, where clients leave 96 MiB/s:

   | Queued bytes | MiB/s | Mean probe, ms | PUT p50, from 18 ms | Model: share of the link, and p99 ratio |
   |---|---|---|---|---|
   | 96 KiB | | | | 78%, 1.7 |
   | 160 KiB; in the model 192 | 69 | 3.5 | 21 | 89%, 2.2 |
   | 320 KiB | 88 | 4.4 | 24 | |
   | 512 KiB | 93 | 5.7 | 24 | |
   | 1 MiB | 94 | 8.9 | 26 | |

   No constant suits both. The machines' jitter reads as a queue, and the constant that makes up for it breaks P4 on a quiet link.
2. **Subtract the delay that exists without repair** (chosen). A spread rebuild starts everywhere at once and may be over in seconds, so there is no time to
   measure that delay then. Nodes measure it while they serve clients, with ten small calls a second, and sources pass it on.
3. **Calibration.** With few clients the queue never empties, and the shortest round trip would creep upward. The old pauses cost 7.5% of the rate; these cost 1%.
   Under a skewed clock a node calibrates alone, and takes other nodes' repair for ambient delay, up to four times the base.
4. **Gain.** Weights of 0.12, 0.06 and 0.03 per probe gave model p99 of 15.5, 12.1 and 11.9 ms. Cutting the rate at once by the latest sample gave 11.1.
5. **Less than proportional where clients leave little.** Six machines at 1,500 PUT/s and 500 GET/s of 64 KiB, half their peak, with a spread rebuild:

   | Variant | Healed, s | PUT p50, p99 ratio | GET p50, p99 ratio |
   |---|---|---|---|
   | Steps 1 to 4 | 18.3 | 1.93, 5.27 | 1.76, 3.08 |
   | Negative samples | 16.1 | 1.71, 3.50 | 1.60, 2.76 |
   | Those, with stalls clipped at 4 instead of 9 | 14.1 | 1.71, 4.40 | 1.61, 3.68 |
   | **Cube root above 1 ms, half the tolerance** (chosen) | 37.3 | 1.42, 2.55 | 1.46, 2.28 |
   | That with step 6, at a baseline p50 of 21 ms instead of 12 to 15 | 67.9 | 1.40, 2.60 | 1.31, 2.24 |

   At 35 MB/s, 96 KiB takes 2.8 ms, which doubles a round trip. The promise outranks the time, but no variant keeps it at p99 here.
   Five nodes also carry the load of six, which the pacing takes for its own delay. The faster design is the parent of "Tell jitter from a queue,
   and yield more where clients leave little". In the fourth run the planner moved nearly every shard to the wiped node midway, so sources sent 1.7 times the loss.
6. **The start.** Giving a link's first probes more weight let its rate rise eightfold in three probes, before the base was known. It was removed,
   and the first rate was halved.

## Wrong guesses and failures

- **Cubing the rate itself** tripled the loop's gain, and model p99 rose to 15.9 ms. The cube root now applies to the target delay.
- **A source can serve two receivers in full.** That doubled its queue: model p99 was 26 ms.
- **Equal parts per link at a source** gave a receiver with three sources 60% of the bytes of one with five. One receiver finished a 30 s rebuild 4 s after the others.
  Parts now follow the receivers' own shares; that gain was not measured alone.
- **The jitter test passed on the floor.** Its backlog was so large that the floor alone gave 87 MB/s, which hid that jitter cut the rate to 35.
- **85% of a quiet link within P4.** In the model, p99 passes twice its value at about 85%. The chosen constants give 74 to 78% with up to five peers, and 60% with 24.

## Order

A receiver cannot know a chunk's copies from its own state, so it asks its peers for each page. That also tells moves from repairs, and avoids fetches from a peer
that lacks the bodies. Two replicas that lack the same chunks would fetch them in the same order, so that the last chunk got its second copy with its third.
They divide the chunks by the second of their upload.

Two inversions showed only later:

- Less urgent batches run slowly, so they held the node's memory and the links' windows. An urgent shard got 48% of the model's rate. With half of the memory
  reserved, separate windows and a weight of 255 instead of 64, it gets 90%. The one run on machines with that change was no better than the two before it:
  one receiver fetched no urgent batch for five seconds, for an unknown reason. The division of chunks by their second of creation can do that:
  of 100 that were written within one second, two simulated receivers fetched 100 and 0 as urgent, and 43 and 57 if the writes took five seconds.
- If a peer lost copies after the walk for one-copy chunks had ended, the other walk skipped them, and they came last. They now restart the pass.
- A pass took only the references that had settled at its start. A restarted replica thus fetched its part of the newest one-copy chunks last, and `TestReplicasDivideTheChunksThatHaveOneCopy` failed in 12 of 32 runs. That walk now adds the references that were applied since, at doubling intervals. Adding them only at its end, after their grace period, queued them behind other batches: over 1,000 bodies came first instead of 750, in 12 of 130 runs. Restarting the pass instead first drained the other walk, and 4,600 to 5,200 of 6,144 fetches still came first in the worst runs.

## Not built

- **Batches across shards,** to merge reads at a source. On six nodes, 40% of a source's bodies would be adjacent; in a large cluster almost none are.
- **Fetching during the snapshot.** A shard of 300,000 bodies takes 3 to 4 s until its first fetch, of 100 s in all.
- **A cost per body on links.** The pace counts bytes, although the CPU time of 1 KiB bodies follows their number.
