# The ranking of rebuild targets

**Problem.** One of 90 nodes loses 24 shards, so its rebuild ends with the worst of 24 receivers. On eea5d304 one node got three shards and several two, while over 60 got none.
A tenth to a third of the machines were starved by their hosts, and [two probes](late-rebuild-targets.md) did not keep those out.

## What the planner did

Property tests of the planner, with random remembered rates of 8 to 400 MB/s, failed within three cases: a node with twice the median rate took a second shard before
an idle one took its first, and the rebuild of a zone left nodes without any. Among timely nodes it chose by load, so by chance.

Twelve rebuilds on 30 four-core virtual machines (8 shards of about 700 MB each, several experimental pacers) showed what the probes were worth.
The steal ratio is the kernel's steal time over the sum of steal and busy time.

| Measurement | Result |
|---|---|
| Machines with a steal ratio of 0.35 or more in the 2 s before the wipe | 74 of 360, or 21% |
| The same among the targets that the probes chose | 21 of 110, or **19%** |
| Correlation of the ratio in the 0.5, 2 and 8 s before with that during the rebuild | 0.79, 0.80, 0.78 |
| Median MiB/s of a receiver with an earlier ratio below 0.05; to 0.15; to 0.3; to 0.45; above | 241; 292; 237; 212; 184 |

**The probes selected nothing under load.** A starved machine runs at full speed between its stops, and one without clients answers fastest of all. The steal ratio
predicts itself well, and the rate less well, because the pacers and the sources differed between these runs.

## The ranking

[The manual](../docs/membership.md#rebuilds) has the order. These are the reasons:

| Choice | Reason |
|---|---|
| An idle node precedes any second shard, even a late one | Two shards on a good machine arrive at half its rate, which is about the rate of a late one. Lateness is also often wrong. |
| A remembered rate counts only below half of the median, and never raises a share | The errors are unequal. A node that has recovered costs the others a few percent. One that has become starved and has twice the shards sets the time. |
| A late node counts at half the rate for further shards | Late receivers reached 0.4 to 0.75 of the median here, and 0.1 to 0.4 in earlier runs. With half of the nodes wrongly late, the cost is a third more time. |
| Sending costs a quarter of receiving | On cores it is about 0.6, and on a duplex link nothing. At 1, the wiped one of six nodes would receive 8 of 24 shards, against the links' optimum of at most 4.8. |
| Shards count by their ranges | Equal ranges tie exactly, so that the later criteria still decide. Sizes would need the reports of all sources. |
| Slowness counts in steps of 1.25 | Without steps, noise would decide between equal machines, and the load and the spread of peers never. |
| Up to 16 probes in 50 ms; in 4 ms with eight nodes | A small cluster uses every node anyway. The first call fetches the node's usage, so space and steal time cost no round trip. |
| An unreachable node comes last | When a zone is wiped, the first node returns before the others are marked down, and those were chosen because they are no sources. |
| A timely survivor becomes the preferred leader | It costs nothing, and the rebalance evens out the leaders later. |

Rejected: a mean of steal time over a longer period, which predicted no better; and more probes alone, which cannot see an idle starved machine.

**Cost.** The plan waits up to 50 ms for probes, instead of about 15. Each node reads `/proc/stat` every two seconds and for each report. Below cluster version 5, the reports have no steal ratio.

**Tests.** `placement.TestNoNodeGetsASecondShardWhileAnotherHasNone`, `TestRebuildTakesTheFastestNodesThatAreNoSources`, `TestRebuildOfAZoneIsSpreadEvenlyWhateverRatesWereMeasured`,
`TestLateNodesRebuildLessOfAZoneAndUnreachableOnesNothing`, `control.TestProbesAndStealRatiosRankTheNodes` and `scenarios.TestRebuildAvoidsMachinesWhoseHostsWithholdTheirTime`.

## Two faults of the ranking

**A node without a report counted as empty.** Space is the first criterion. So on nearly full volumes the nodes that had missed the 50 ms of the probes, which are the slowest, took all shards
of their zones, even if they were unreachable. Such a node now has the median free space, unless it was just wiped. An unreachable one ranks like a node that the shard would fill completely:
after every node on which it fits. Test: `placement.TestNodesWithoutAReportDoNotOutrankNearlyFullOnes`.

**A fast receiver took over a second shard.** A slow target lost its shard to any node that would be four times faster. An idle node counts with the median rate, so at times only a fast
receiver that was still busy passed. If any node passes, the idle ones that are 1.5 times faster now compete too, and come first. Test: `placement.TestIdleNodeTakesOverBeforeAFastOneThatRebuildsAnotherShard`.

Either can explain the [receiver with two shards](where-the-time-goes.md#at-a418e1bb-the-final-code) at 15,000 PUT/s, and so can the intended preference for an emptied node over nearly full ones.
Both were found by reading and shown on the planner alone; that run was not repeated.
