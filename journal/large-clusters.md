# The window and the parallel commit on large clusters

**Question.** Do [repair's window](repair-window.md), [the parallel commit](parallel-commit.md) and [connections in advance](cold-start.md) reach the goals on 90 machines
and on 1,000 nodes? **Rebuilds under 15,000 PUT/s went from over 40 s to 13-16 s, and 1,000 nodes carry that load. The rebuild at 6,000 PUT/s did not improve.**
`docs/scale.md` has the method and the main tables.

## 90 machines

In the first ten minutes, the hosts withheld over a quarter of the used CPU time on about 60 of the 105 machines, and more than all of it on four. It got worse:
the closed-loop rate of f128536 halved within half an hour. So only neighboring runs compare, and a p99 ratio below 2 proves little against such baselines.

| Order | Build, PUT/s | Bodies | Healed, s | Sent over lost | PUT p50, p99 ratio | GET p50, p99 ratio | Baseline's halves, PUT p99 | Estimate's largest error |
|---|---|---|---|---|---|---|---|---|
| 1 | f128536, 15,000 | 238,000 | 54.1 | 1.38 | 5.4, 19 | 2.0, 8.2 | 0.80 | 58% |
| 2 | f128536, none accepted | 257,000 | 21.8 | 0.99 | | 1.16, 0.49 | | 216% |
| 3 | 00b8771, 15,000 | 237,000 | 13.1 | 1.03 | 1.08, 0.62 | 1.06, 0.94 | 0.58 | 99% |
| 4 | | 249,000 | 16.3 | 1.10 | 1.26, 1.06 | 1.04, 0.96 | 0.64 | 88% |
| 5 | | 298,000 | 12.8 | 1.05 | 1.22, 1.80 | 1.23, 1.31 | 1.09 | 77% |
| 6 | 00b8771, 6,000 | 309,000 | 19.0 | 1.07 | 1.22, 0.84 | 1.28, 1.00 | 0.81 | 72% |
| 7 | | 332,000 | 14.2 | 1.05 | 1.08, 2.15 | 1.06, 1.71 | 1.06 | 97% |
| 8 | | 312,000 | 23.1 | 1.04 | 0.67, 1.32 | 0.69, 0.76 | 4.63 | 84% |
| 9 | 418356e, 6,000 | 348,000 | not in 60 | 2.0 | 1.43, 8.1 | 1.93, 3.4 | 0.78 | |

- **Runs 1, 2 and 9 filled the volumes** and got 507s, so they are no baseline. We had taken the reserve of f128536 for 2 GiB, but it is 8 GiB of a volume of this nominal size.
  Runs 6 to 8 had about 3 GiB free per node or less, which may be why they were slower than those under more load.
- **The tail.** Run 6 sent 1.7, 4.3, 3.9, 3.1, 2.5, 1.7, 0.8 and 0.7 GiB in its first seconds. Its last 2,900 bodies took 6 s at 15 to 50 MiB/s. We did not identify
  that receiver. A shard changes its target only for a fourfold gain, and then starts again; letting several nodes receive one shard is the design that is left.
- **Yielding on a log's disk** (418356e) did not slow the start of run 9, which sent 1.1, 3.8, 4.2, 3.2 and 3.2 GiB. Its effect on the tail is unknown. It stays because it
  [restores P4 on a slow shared disk](shared-disk.md).

Under 2,400 closed-loop writers, about 20,000 bodies were lost. Only the first run of f128536 healed in the 12 to 15 s observed, after 12.5 s.

| | f128536 | 00b8771 |
|---|---|---|
| PUT p99 ratio | 1.16, 1.42, 3.68 | 1.13, 1.42, 2.55 |
| Sent over lost, which includes skipped third copies | 1.30, 1.23, 1.35 | 1.54, 2.76, 3.05 |

With bodies of 64 to 256 KiB, the last cluster took 13,900 of 15,000 PUT/s at a p99 of 10 s, and 17,800 in a closed loop. Gateway-only nodes and faults other than a wipe were not run.

## 2,880 shards

| | 720 | 2,880 |
|---|---|---|
| PUT p50, p99 at 6,000/s, ms | 15.7, 153 | 18.4, 215 |
| The same at 15,000/s | 19.0, 1,439 | 22.7, 1,920 |
| Listing without a prefix depth: p50 and slowest of 75, ms | 61, 190 | 100, 663 |
| Repair's best second, GiB | 4.3 | 5.4 |
| Bodies healed per second at 6,000 PUT/s | 16,300, 23,300, 13,500 | 16,000, 25,500 |

The preload was cut short, so these rebuilds had 208,000 and 216,000 bodies. In the first, 91% had arrived after 4 s, and the last 3,000 again took 6 s.

## 1,000 nodes

Init took 12 s. A node made about 80 handshakes a second and had all 4,000 connections after 30 s. It then used 15% of a core and up to 500 MiB, on machines that were 50% busy.

- **Under load, the cluster never said healed,** also before a fault: 20 to 120 shards lacked a body or an answer at each status. Most named nodes were on the one machine
  whose host withheld more CPU time than it got. So `wait-healed` cannot time a rebuild at this size and load. It should ask only for the bodies that were committed
  before it began, and remember the shards that have had them. That is not built.
- Unhealed shards by second after wiping one machine: 124 at 0, 3 at 3, 61 at 5, 123 at 9. After wiping 100 nodes: 2,490 at 0, 2,054 at 6, 1,240 at 11, 200 at 17, 74 at 21,
  46 at 25, 20 at 28, 4 at 47. A status took 3 to 6 s meanwhile, and these are its start times.
- **P4 broke in both.** One machine: p50 ratios of 1.30 (PUT) and 1.07 (GET), p99 ratios of 4.6 and 9.2, from the first second and the fourteenth, long after the transfer.
  100 nodes: 1.75 and 1.82, 2.7 and 3.4 over 50 s; in the slowest 5 s, 4.3 and 5.7, 8.8 and 10. Five nodes share a machine's cores but pace their repair separately, which may be the cause.
- **The power loss** stopped writes for 2.3 s, of which the restart command took about 1. The clients' queues had drained 8 s after the restart. Retries hid the outage.
- The idle sample came too soon after the load: the node still sent 177 frames and 29 probes a second, where a settled one sends fewer than 12 frames.

## A slow receiver kept its shard after a change of the control leader

`TestSlowTargetLosesItsRebuildsToFasterNodes` failed in 7 of 56 runs, and then healed in 60 to 65 s instead of 17. The planner had lost the rates of the receivers that had
finished, as a new control leader does, and so took the slow one's rate for everyone's. Nodes now report their latest rate when idle too. A leader that has not planned the rebuild
adopts such a rate if it is the highest. All 76 runs then passed. Whether this lengthened any tail above is unknown.
