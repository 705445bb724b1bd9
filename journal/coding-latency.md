# A slow start for new stripes

## Problem

A transition raised the clients' p99 [5 to 15 times](coding-measurements.md#latency), and a fragment rebuild up to 3.6 times.

## Cause

**The pacer starts unlimited, and learns only from late operations.** A decrease needs about five. At 500 PUT/s a node has 42 commits a second, so p99 allows it five in 12 s.
The first row below shows it: with clients from the start, one window of 4 s has a p99 of 163 ms for GET and 140 ms for PUT, in which all leaders begin. Each node needs two to seven decreases.
The later windows have 24 to 26 ms and 12 to 14 ms, so the steady state is at 1.7 and 2.4 times.

## Changes

- **Slow start.** While a node has clients, it admits new stripes at 16 MiB/s of fragments. That doubles in 4 s of waiting, or in 30 s after a recent overload, and each violation halves it.
  Only the start of a stripe waits. A delay of its later steps would hold the holders' memory for decodes and requests, which rebuilds need too. Stripes that restore redundancy do not wait.
- **Processors.** A stripe starts 8 reads and 12 writes at once on a node with four processors, so a fragment operation now announces a burst, as a replica's move does.
- **Yields.** Encoding and decoding yield the core every 512 KiB, and a transfer without a rate after each socket buffer, for [the kernel's time slice](pace.md#the-tail-on-tmpfs-was-the-kernels-time-slice).

## Measurements

`kavrel-bench coding --shards 24 --objects 3000 --put-rate 500 --duration 6s --dir /dev/shm` on a 32-core AMD EPYC virtual machine whose tmpfs had been filled once. **Each row is one run.**
The build had a switch for each change, wrote 256 KiB between yields, timed the transition up to 94%, and skipped the phases that are not shown. Latencies are p99 of GET, PUT in ms.

| Changes | Clients start | Idle | Coding | MiB/s | Rebuild | MiB/s |
|---|---|---|---|---|---|---|
| None | with the rule | 14.6, 5.4 | **94, 66** | 490 | **41, 16** | 292 |
| Processors, on a disturbed host | with the rule | 22.5, 9.9 | **93, 38** | 652 | 37, 15 | 394 |
| Processors and yields | with the rule | 16.3, 6.9 | **93, 25** | 632 | 30, 11 | 233 |
| All three | in the middle | 13.8, 5.6 | 27.4, **11.4** | 231 | **51, 14** | 416 |

The last run's windows of 4 s had 40, 20, 24, 17 and 16 ms for GET, and 18, 9, 10, 8 and 6 ms for PUT. The first includes the stripes that had started at full speed before the clients.
Without clients it coded 2,059 MiB/s at 14.9 CPU-seconds per GiB, as before.

**Four runs with the slow start and `--steady-clients` gave no latency.** A timeout of 75 s ended them after 50 to 57 s of coding. One had the slow start alone, one the processors too, and two all changes, one of those with 4,500 objects.
So three coded under 220 MiB/s. The estimate of 25 s had assumed no violation. In the last row the nodes ended at 16 to 135 MiB/s, and a transition lasts as long as its slowest leader needs.

So the processors and yields do not remove the first peak, and the slow start does, at half of the rate or less. The gain of the other two by themselves is within the noise of single runs.

## Open

[Later work](where-the-time-goes-coding.md) took up these points.

- **A rebuild has the same first peak:** 37 to 57 ms for GET in its first second. It also starts at the rate that the transition has left, which is now higher. It has no slow start, which would cost a short rebuild most of its rate.
- **A rebuild runs at the rate of its slowest source,** by the code: a decode needs 8 of 11, and asks another only after 5 s. An earlier hedge could read 37% more on capped links, and was not tried.
- **The meters do not time a GET's transfer,** only its disk read. So the commits alone show saturated cores.
- Page faults on new buffers were not measured. The CPU time and the rebuild rate were not improved, and the replica rebuild was not timed again.
