# One receiver on capped hardware, and the estimate of its time

**Problem.** No run had shown that one receiver gets 85% of what clients leave of a capped disk or link. The estimate in `status` had a median error of [32 to 156%](pace-on-capped-machines.md) on such machines,
and on 90 machines it once showed 5,704 s between 44 and 69 s.

**Method.** `go test ./test/scenarios -v -run MeasureCappedRebuild/CASE -capped.mib 2000` runs whole nodes with default memory on simulated time, so cores cost nothing and nothing is noisy.
Every node has the caps. One is wiped under open-loop load, and `status` is asked twice a second. The log is in memory. Each figure is one run. **No real machine was measured.**

## One receiver

Three nodes and one shard. Disks have 400 IOPS and 200 MiB/s in each direction, and links 1 Gbit/s. Small bodies have 160 KiB, at 40 PUT/s and 80 GET/s. Large ones have 4 MB, at 4 of each.
The rate is the lost bytes over the time from the wipe until healed. Its share is of the cap less the clients' writes.

| Cap | Bodies | MiB/s | Share | Highest p99 ratio in any 5 s | Median error of the estimate |
|---|---|---|---|---|---|
| Disk, declared by its control group | 160 KiB; 4 MB | 167; 172 | 86%; 93% | 1.1; 1.1 | 3%; 2% |
| Disk, hidden | 160 KiB; 4 MB | 159, 177; 166 | **82%**, 91%; 90% | 1.1; 1.2 | 8%; 3% |
| Disk that slows after a burst of 200 MiB, which is included | 160 KiB; 4 MB | 197; 199 | 102%; 108% | 1.1; 1.0 | 12%; 7% |
| Link | 160 KiB; 4 MB | 106; 100 | 94%; 96% | 1.4; 1.3 | 4%; 1% |

The two runs on the hidden cap lost 2 and 4 GiB. In the shorter one, the estimate reached zero about 0.7 s before the cluster was healed, which is 5% of its time. An earlier run of 2 GiB had 177 MiB/s.

With large bodies, five seconds hold 20 requests, so their p99 is the maximum. A cap that the node cannot read costs [three pauses](disk-scheduler.md#capped-disks) of up to 100 ms in two minutes,
and a request that meets one exceeds the bound. Two of three runs with large bodies met none, and the first, with the faulty preload below, had a GET ratio of 5.9. No design avoids the first pause.

- **Wrong guess: the pacer collapses with large bodies.** In the first runs, both sources fell to 8 MiB/s for up to 30 s although no client suffered. The preload had run without caps, and its latency still counted as usual.
  At four requests a second, the two windows that replace it take that long. A real disk that becomes slower during a rebuild would cost the same.
- **Open: several receivers on capped links.** With six nodes, 48 shards and links of 250 Mbit/s, the slowest 5 s had a p99 ratio of 2.6 with small bodies, in the window of the kill only. With bodies of 1 MiB, GETs had 2.1 to 3.6 in every window, from 60 requests each.

## The estimate

One receiver was never the problem: its median error was 1 to 10% before. With several, the estimate was the largest backlog over its node's own rate, which had three faults.

| Fault | Change |
|---|---|
| A source serves its fetches at once, so they end in groups. A node that has just begun, or waits for its turn, has almost no rate. | A rate from a short sample counts as the mean of all nodes. Its own weight is 63% after 5 s. |
| The wait for the first group counted as slowness, and an average over half of the rebuild followed each group. | That wait counts only by one job's share, and the average spans the whole rebuild, up to 30 s. |
| If the sources are the limit, the last node speeds up once the others finish. | The estimate is the geometric mean of the slowest node's time and of all bytes over all rates, but at least 80% of the former. So it cannot hide a node that stays slow, which [earlier formulas](failover.md#the-estimate) did. |

Six nodes and 48 shards at a quarter of the caps. Median error over the statuses of one rebuild of 8 to 24 s, where a status without an estimate counts as 100%:

| Case | With the first change | With all three |
|---|---|---|
| Disks, 160 KiB | 123% | **26%** |
| Disks, 1 MiB | 28% | 4% |
| Links, 160 KiB | | 14% |
| Links, 1 MiB | | 18% |

The old formula was not run with correct timing: the first version of the test ignored that a status takes up to 0.6 s. It showed 245 s in one status of a rebuild of 20 s.
In the first row, the sources need 2 s for their first batches, and the second column is from a larger backlog. The last two seconds of any rebuild are overestimated, probably because a status is up to 0.6 s old.

`health.TestRepairEstimateFollowsTheSlowestNodeAndIsNeverBelowTheLowerBound` keeps the formula, and `TestOneReceiverUsesItsCappedLinkAndEstimatesItsTime` one whole case.
