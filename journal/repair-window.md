# Repair's window

## Problem

The [link control](repair-scheduling.md) set a rate: 96 KiB divided by the delay above an estimate of the usual round trip. At the 115 MiB/s that the headline
needs, that allows 0.8 ms, which is less than the error of the estimate. So some receivers [fell to 20-40 MiB/s](rebuild-on-90-machines.md), and on saturated cores
repair fell to its floor. Every larger allowance broke P4 in the 1 Gbit/s model, because a rate keeps filling the queue during a burst of clients, until probes report it.

## Design

1. **A window bounds the bytes in flight.** The receiver grants credit as it reads, so a burst or a stalled core stops the source within one window.
   That protects p99, and the probes only have to get the mean right.
2. **The target is relative, as P4 is:** 1.4 times the usual round trip. Both sides of the comparison are geometric means, so jitter cancels out and
   no sample is clipped.
3. **64 KiB of a node's windows never yield.** As in FAST TCP, that term makes competing links converge to their weights.

The control has 11 constants instead of 18, and the transport has two new ones. Probes measure 1.5 to 2.1 times the usual round trip, because the third term adds to the second.

## Method

The model is that of the earlier entry, with a core added. Machines have four virtual cores and a tunnelled network. Their hosts withheld between 0 and 2.5 cores,
and the p99 of a baseline's halves differed by up to 3.3 times. So single p99 ratios mean little. "Rate" is the previous control: commit aa45179 or, marked †,
a later build with only these changes reverted. Ratios are the higher of PUT's and GET's. No request failed unless stated.

## Each part's own gain

| Part | Case | Without | With |
|---|---|---|---|
| All | model, 1 Gbit/s, 2 to 24 peers: share of what clients leave | 60-78% | 86-96%, at p99 ratios of 1.3-1.7 |
| Credit | the same: p99 ratio | 3.9-23 | 1.3-1.7 |
| A smallest window of 8 KiB, not 48 | the same, 24 peers | 2.5, 2.6 | 1.4, 1.3 |
| Spreading a window over a round trip | the same, 24 receivers, whose first responses have no credit yet | 86 | 1.3 |
| A common clock | model, five receivers with skewed clocks, three minutes: p50, p99 ratio | 2.4, 3.7 | 1.1, 1.4 |
| The same | six machines: round trip in a calibration over that before the rebuild; the runs with it had capped links | 1.3-2.4 | 0.8-1.2 |
| Sampling only a calibration's second half | six machines: its round trips, ms | 3.0-5.3 | 2.3-3.1 |

On a saturated core, the model's repair takes 27 to 40% of it, at p50 ratios of 1.4 to 1.9.

## The headline at a sixth of its size

Thirty machines with eight shards each would make nearly every node a receiver and a source, which 90 do not. So 14 or 15 machines had four replicas each, of the
headline's shard size and load per node. 50,000 bodies correspond to 300,000.

| PUT/s at full size | Control | Thousands of bodies | Healed, s | p99 ratio |
|---|---|---|---|---|
| 6,000 | rate, rate† | 54, 45 | 12.9, 19.8 | 1.30, **2.79** |
| | window, first build; the second with larger writes | 45, 49 | 6.6, 6.8 | 1.40, 0.54 |
| | that with a factor of 1.7 | 75 | 7.4 | 1.63 |
| | **window** | 45, 45, 45 | 8.5, 7.3, 13.8 | 1.89, 0.86, 1.69 |
| 15,000 | rate, rate† | 49, 57 | 16.2, 23.2 | 1.36, 0.84 |
| | window, first build | 61, 60 | 18.5, 10.8 | 1.58, **2.17** |
| | that with larger writes and twice the weight per probe | 85, 49 | 10.3, 5.0 | 1.10, 0.88 |
| | **window** | 68, 55, 69 | 11.2, 12.8, 9.2 | 1.15, 0.93, 1.42 |

In the runs of 19.8 and 18.5 s, sources sent 1.3 times the loss, as when a shard changes its target.

The first build needed two seconds to reach its rate, so a link now starts at 64 MiB/s and a probe has twice the weight. The gain of that is not shown: the final
build's runs at 6,000 PUT/s were slower. Their baselines had a p99 of 30-45 ms instead of 70-95, and their calibrations no longer counted other nodes' repair,
so they were allowed less delay.

**The slowest receiver still decides.** In the final three runs, 63 to 90% of the bytes arrived in the first four seconds of the transfer. The rest came at 40 to 250 MiB/s in all. One of
the two slow receivers in the run of 13.8 s lost a core to its host, and the other had about 1.5 times the usual CPU load.

## Six and three machines

| Six machines, no caps, 64 KiB; PUT/s, GET/s | Control | Healed, s | p99 ratio, in the same order |
|---|---|---|---|
| 39,000 bodies; 400, 200 | rate† | 7.6, 8.2, 10.6 | **2.19**, 1.68, 1.49 |
| | window without the common clock | 9.1, 5.3 | **2.17**, 1.83 |
| | **window** | 5.5, 7.5, 5.9, 7.4, 6.0, 7.8 | **3.99**, 1.64, 0.98, **2.09**, 1.17, 1.35 |
| | window with a factor of 1.2, the first two without that clock | 10.1, 5.6, 7.6, 6.7, 9.3, 5.3 | 1.64, 1.28, **2.03**, 1.53, 1.64, 1.20 |
| 35,000 bodies; 1,500, 500 | rate† | 13.0 | 1.12 |
| | window without the common clock | 12.8, 8.1 | 1.37, **2.05** |
| | that with a factor of 1.2 | 34.4 | 0.84 |

The 3.99 comes from one second at 144 ms, whose cause is unknown, and the 2.09 from the second of the failover. The factors 1.2 and 1.4 cannot be told apart in this noise.

| 1 Gbit/s; 300 PUT/s, 300 GET/s | Control | Bodies | Healed, s | p50, p99 ratio |
|---|---|---|---|---|
| Six machines, 64-256 KiB | rate† | 42,000 | 41.6 | 1.56, 2.17 |
| | rate | 49,000 | 90% in 60 | 0.92, 1.45 |
| | window, first build | 30,000; 41,000 | 27.8; 30.9 | 1.43, 1.64; 1.53, 1.76 |
| | **window** | 30,000; 36,000 | 23.3; 26.2 | 1.36, 1.30; 1.50, 1.45 |
| Three machines, one shard, 32 KiB | rate† | 124,000; 143,000 | 44.8; 57.2 | 1.04, 1.02; 1.20, 1.71 |
| | **window** | 124,000; 143,000 | 44.1; 60.7 | 1.40, 1.53; 1.58, 1.49 |

The six miss their 20 s. Their windows are the limit in 99% of the probes, while PUT p50 is at 1.4. The one shard gets 81 and 68% of what clients leave, against 80 and 72%,
which includes 2.2 s before the first fetch. So 85% is still missed there.

| Three nodes on one machine, each run on another | f128536 | Rate | Window |
|---|---|---|---|
| `overflow --put-rate 2000 --outage 100s`, s | 30, 52, 64 | 145, 159, 244 with 108 errors | 38, 39, 41 |
| `single-replica --objects 45000`, s | 32, 55, 60 | 8, 12, 47 | 6, 9, 17 |
| Its p99 ratio, in the same order | 1.5, 1.4, 3.3 | 2.5, 4.5, 7.0 | 1.1, 19, 1.0 |

P4 does not hold in `overflow` with any of them: the window's p50 ratios were 2.1, 5.5 and 1.6, and its p99 ratios 17, 15 and 3.3. At 700 PUT/s, p99 is 430 to 600 ms in
the second of the resumption, before any body is fetched. The final build healed the first row in 32 s, at ratios of 3.5 and 12.

The virtual disks stalled, in baselines too. Four successive runs of `single-replica` on one machine, alternating from window to rate†, took 5, 27, 33 and 12 s. PUT p99 rose from
5-9 ms to 10, 1,700, 5,700 and 290 ms. Probes cannot see a disk's queue; the likely cause is that the host throttles the disk after a burst.

## Rejected

- **A charge per tiny body** ("Charge a tiny body 16 KiB of a repair window"). `overflow` at 700 PUT/s took 10.1 s instead of 4.9, at a p50 ratio of 3.2 instead of 3.6.
  PUT p50 was the same at 1 MiB/s as at 8. A guarantee of 16 KiB gave 6.6, 6.4 and 4.1 s at 6.1, 7.0 and 2.5, against 4.6, 4.4 and 5.1 s at 4.6, 2.8 and 7.8.
- **Writes and credits of two packets, with half as many probes.** A receiver spent 0.43 to 0.68% of a core per MiB/s, against 0.52 and 0.56%.
- **Batches of 1 MiB with one read at a time per disk:** 6.8 s instead of 4.6 on six machines, at a p50 ratio of 1.8 instead of 1.6.
- **A factor of 1.3:** 79% of the model's link with two peers.
- **Socket buffer sizes as the window** were not built. They need no messages, but the kernel caps and tunes them, and the simulated network has none.
- **Fetching during the snapshot** was not built. At the headline's shard size, bodies flow 0.5 to 0.9 s after the wipe, and 0.3 s after it with small shards.

## CPU per byte

A machine that both sends and receives 65 MiB/s spends about 1.2 cores more, half of that in the tunnel. In Kavrel's profile, client work included, socket calls take 18%, disk calls 15%,
the scheduler 12%, copies 6% and hashing 5%. The only change is that a write now spans bodies: a body of 64 KiB had been two writes. Its own gain was not measured.
Sources already merge the reads of neighboring bodies, and with 24 shards per node few are neighbors.
