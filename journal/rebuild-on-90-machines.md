# The rebuild on 90 machines

**Goal.** 300,000 bodies of 64 KiB in 8 s at 6,000 PUT/s, with p99 within 1.25 times. **Result: 19 s at 1.5 to 1.6.** f128536 had needed 13 s for
155,000 on other machines, and was not run beside these. The method is in `docs/scale.md`. Every row is one run, and each wipes another node. The volumes hold
24 GB, so at full size they are over 80% full. p99 of the baseline's halves differed by up to 1.47 times, so smaller differences of a ratio mean nothing.

| Run | Change | Bodies | Healed, s | Sent over lost | PUT, GET p99 ratio |
|---|---|---|---|---|---|
| 1 | commit 183c1c6 | 298,000 | not in 70 | 2.06 | 1.36, 1.23 |
| 2 | shortage of space no longer decides a target | 316,000 | 97% in 30 | 1.08 | 1.02, 1.01 |
| 3 | and the receiver's own ambient delay counts | 153,000 | 10.3 | 1.05 | 0.92, 0.99 |
| 4 | and the target delay includes the ambient delay (kept) | 159,000 | 8.6 | 1.01 | 1.55, 1.55 |
| 5 | as 4, with 192 KiB queued and samples clipped at 4 instead of 9 | 180,000 | 5.9 | 1.01 | 1.63, 2.79 |
| 6 | as 3, with the minimum of two probes | 180,000 | 6.2 | 1.02 | 1.68, 1.75 |
| 7-9 | as 4 | 279,000, 311,000, 307,000 | 22.1, 19.9, 18.7 | 1.13, 1.09, 1.12 | 1.36, 1.42; 1.47, 1.64; 1.40, 1.46 |
| 10 | and another target only for a fourfold gain (kept) | 299,000 | 18.9 | 1.01 | 1.47, 1.63 |
| 11 | as 10, at 15,000 PUT/s | 263,000 | 99% in 40 | 1.07 | 2.07, 1.78 |

The slowest five seconds of runs 7 to 9 had p99 ratios of 2.31, 2.28 and 4.11. The estimate in `status` was off by up to 81 to 130% in those, and by 32% in run 10.

Six more runs gave no figure. Two at 15,000 PUT/s filled the volumes. In four, no status before the fault said healed, which the generator requires: one began
too late after a restart, and for the others the cause was not traced (third copies that were still missing, or full nodes).

## Findings

1. **Full nodes undid the spreading.** Every node was above 85%, so the planner preferred the empty wiped node and restarted transfers to reach it.
   Six machines never showed that. Now only a lack of space outranks speed, and planned moves relieve full nodes later.
2. **Noisy receivers took their jitter for a queue.** In run 2, mean probe times were 3 to 4 ms on most receivers and up to 7 ms on the slow ones, which fell
   to 20-40 MiB/s. Only the source's ambient delay was used. In the model such a receiver got 3 MB/s of a 1 Gbit/s link, and now gets over half of it.
   On six machines with 1 Gbit/s links, this build healed 34,000 bodies in 26.8 s at a PUT p99 ratio of 2.05 (33 to 68 ms; 130 ms in the first second), and a rebuild of 69,000
   ran at 1.76 (34 to 60 ms) for the 55 s observed. Without the larger target delay, 48,000 took 50 s at 1.32, from a disturbed baseline (50 to 66 ms); a second such run gave no report.
   The latencies during the rebuilds are alike, so the change stays. The other rows of `docs/performance.md` were not measured again.
3. **Changing a target gained nothing at a predicted factor of two.** It cost a tenth more bytes for the same time (runs 7 to 10).

## Rejected

- **Runs 5 and 6** are a third faster per body and have almost no tail. In the 1 Gbit/s model, each of their changes breaks the latency bound: p99 is up to 2.3 times
  with 192 KiB, 2.1 with the tighter clip, 3.4 with the minimum of two and 16 with that of three. They suit a path whose delay comes from cores and not from
  a link's queue. A controller that tells those apart could use them.
- **Ignoring rates for the first 30 s.** A target that is ten times slower then took 65 s instead of 18 in `TestSlowTargetLosesItsRebuildsToFasterNodes`.

## What is left

- A rebuild ends with its slowest receiver, because a shard has one. Of run 10's 19 s, 8 are that tail. More shards, or a choice of targets by their ambient delay, would shorten it.
- The first second has the highest p99 in most runs: 70 to 230 ms.
- At 15,000 PUT/s, p99 rose only after the 12th second, on all shards, when repair had fallen below 450 MiB/s. The cause is unknown.
- Closed-loop preloads ran at about 35,000 PUT/s. After one of three, the third copies needed 54 s.
- An unseeded property test found 302 moves for 300 replicas on nodes of capacities from 1 to 1,000: moves for balance went to a worse node while the
  best was busy. They now wait.
