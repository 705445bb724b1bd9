# The p99 of a rebuild of many replicas

**Problem.** A stress test of ff7e82e wiped one of six nodes with 2,880 shards, and PUT p50 rose 42 times. [Slots](many-shards.md#rebuilds) and
[cheaper replicas](cheap-rebuilt-replicas.md) fixed the p50, and the manual gave a p99 ratio of 1.3 to 1.5. That was the median second of the slowest five, at 200 PUT/s and without GETs.
A median of seconds hides every burst that is shorter than three seconds. Over all requests of the rebuild, 606f8406 had p99 ratios of 2.6 to 3.7, even without the failover.

**Method.** Six nodes and the generators share eight cores of an idle 32-core AMD EPYC machine, with default settings and data on tmpfs. Four clusters ran at once, each on its own cores.
A cluster has 20,000 objects of 4 KiB, and takes 500 PUT/s and 500 GET/s, open loop, through the five surviving nodes. Every answer is checked, and every key is read back.
A ratio is a percentile of all requests in its window, over that of the 8 s before the kill.
In the first of the three runs of the last series, which has the jitter, the host withheld 6 to 11 of the 32 cores. That raised the baselines fivefold, and mostly lowers the ratios.

## Where the time goes

The CPU profile is flat, as before: about 19 ms for each replica, over all nodes. A timeline on a busy machine showed more. It had each slow request, each process's CPU time every 10 or 20 ms, and the collections.

| When | What | Cores of 8 in use |
|---|---|---|
| Before the fault | the clients' requests | 2.2 |
| The first 0.4 s | two rounds of `wait-healed`, with 7,200 reports each, and the collections that they cause | 7 to 7.7 |
| While rebuilds start | 250 starts a second | 5 to 6.5 |
| Once or twice on each node | a collection of 15 to 55 ms | 2 to 3 more |
| The end | the last round of `wait-healed` | 7 |

## Changes

1. **Starts are 50 ms apart on a node with 200 replicas or more,** instead of 20 ms.
2. **A node starts its reports in batches** of 32, 5 ms apart and within 0.25 s. They had run on up to 64 workers at once. `status` takes that much longer.
3. **Each interval has a jitter** of half its length. One map change starts the token buckets of all five leaders, so they had stayed in phase at any rate.
   CPU use alternated between 2.4 and 4.5 cores with the period of the starts, and is now even.
4. **A request of `wait-healed` ends with its round** while over 32 groups rebuild, instead of beginning with it. The first two requests had made two rounds in 0.5 s.

The rebuild of 360 replicas had ended within the two seconds of the failover, so leaving those out proved nothing. These runs restart the wiped node 3 s after its kill.
Their ratios cover the whole rebuild and no failover. All have 2,880 shards and `wait-healed`, and p50 ratios of 0.9 to 1.2 on a quiet host.

| Changes | Healed, s | PUT p99 ratio | GET p99 ratio | PUT, slowest 5 s | GET, slowest 5 s |
|---|---|---|---|---|---|
| None (606f8406) | 7.6 | 3.2, 3.0, 3.2 | 2.6, 2.8, 3.7 | 4.1, 4.1, 3.9 | 3.3, 3.4, 4.0 |
| 1 | 19.4 | 2.4, 2.2, 2.5 | 2.2, 2.1, 2.7 | 3.5, 4.1, 3.3 | 3.3, 4.0, 4.2 |
| 2 | 7.9 | 2.3, 2.1, 3.8 | 2.7, 2.8, 4.6 | 2.6, 2.3, 4.9 | 3.2, 3.0, 5.3 |
| 1 and 2 | 19.6 | 1.7, 1.7, 1.9 | 1.7, 2.0, 2.3 | 2.9, 2.4, 2.7 | 3.0, 3.0, 3.0 |
| 1 to 3 | 19.8 | 2.0, 1.6, 1.9 | 1.7, 1.9, 2.0 | 2.9, 2.3, 2.6 | 2.5, 2.6, 2.8 |
| **All** | 19.1 | 2.0, 1.8, 1.5 | 1.9, 2.0, 1.8 | 2.5, 2.2, 2.1 | 2.1, 2.5, 2.2 |
| All, with starts 35 ms apart | 13.7 | 2.4, 2.3, 2.1 | 2.3, 2.8, 2.2 | 2.7, 2.7, 2.5 | 2.5, 3.2, 2.6 |
| All, with starts 20 ms apart | 8.3 | 3.2, 2.1, 3.1 | 3.1, 2.6, 3.0 | 3.9, 2.2, 3.5 | 3.5, 2.7, 3.5 |
| All, without `wait-healed` | 19.8 | 2.2, 1.6, 1.6 | 2.0, 1.9, 1.9 | 2.8, 2.1, 2.0 | 2.4, 2.2, 2.3 |
| No fault | | 1.3, 1.0, 1.1 | 1.3, 1.0, 1.1 | 2.6, 1.6, 1.4 | 2.2, 1.7, 1.4 |

`wait-healed` no longer costs measurable latency or CPU time: 67 to 75 CPU-seconds with it, and 66 to 73 without.

**Wrong guesses.** A still lower rate does not help: with starts 70 ms apart and no jitter, the rebuild took 28 s, and the slowest 5 s had 2.3 to 2.7. The starts in phase seemed to explain that,
but change 3 gained only 0.4, for GETs in the slowest 5 s.

## Against the earlier builds

Here the node restarts at once, and `wait-healed` runs. Cells are medians of three runs, for PUT and GET. "Later" leaves out the two seconds of the failover.
The p99 of eea5d304 at 2,880 shards is already 23 ms before the fault, against 3.4 ms.

| Replicas per node | Build | Healed, s | p50 ratio | p99 ratio | Later | Slowest 5 s | Later |
|---|---|---|---|---|---|---|---|
| 1,440 | eea5d304 | 8.7 | 63, 55 | 30, 25 | 24, 19 | 31, 27 | 25, 21 |
| | 606f8406 | 7.9 | 1.2, 1.2 | 3.9, 4.4 | 2.2, 2.5 | 4.9, 5.0 | 2.3, 2.5 |
| | Now | 20.1 | 1.1, 1.1 | 1.7, 2.1 | 1.5, 1.8 | 2.2, 2.9 | 1.7, 2.3 |
| 720 | eea5d304 | 7.3 | 6.9, 8.8 | 34, 34 | 16, 15 | 36, 36 | 17, 16 |
| | 606f8406 | 4.1 | 1.2, 1.2 | 3.0, 3.2 | 2.9, 2.7 | 3.0, 3.2 | 2.0, 2.2 |
| | Now | 9.6 | 1.1, 1.1 | 1.6, 1.7 | 1.4, 1.4 | 1.7, 1.8 | 1.4, 1.6 |
| 360 | eea5d304 | 6.6 | 1.6, 1.9 | 27, 24 | 13, 13 | 30, 27 | 13, 13 |
| | 606f8406 | 2.1 | 1.1, 1.3 | 4.2, 5.2 | | 3.6, 4.0 | 1.3, 1.3 |
| | Now | 5.3 | 1.1, 1.1 | 2.2, 3.4 | 1.3, 1.5 | 2.2, 3.4 | 1.2, 1.4 |

No request failed, and no answer was wrong.

## Costs and limits

- **A rebuild of nearly empty replicas takes 2.5 times as long.** The busiest leader sets the time: 19 s imply about 380 starts, where the mean is 288. With real data, the bodies take longer than the starts.
- **A node with up to 80 replicas keeps its mean interval.** One of 90 nodes gives a leader one or two starts, and a zone of 15 about five. The first never waits.
  One of 18 nodes with 24 replicas healed in 0.40, 0.52 and 0.42 s, against 0.34, 0.70 and 0.70 s on 606f8406, on a busy machine. The later build also has other changes of repair.
- **P5.** Above 6,000 replicas the interval falls again, so that the longer intervals add up to at most five minutes. A stuck group holds one of eight slots for at most 1 s.
- **Open: GET p99 is at its bound with 1,440 replicas per node,** and above it in the slowest 5 s. One run of three had 2.2 over the later seconds. The bound there is 4 ms, and 25 requests decide a window of 5 s.
  In the timelines, the remaining slow requests gather in three places: the first 0.2 s, when the map change wakes every leader; the collections, which the rebuild's allocations make more frequent;
  and the start of each second, when the nodes' aligned timers meet the control leader's round of usage reports and its plan of about 13 ms. Their shares were not isolated on a quiet machine.

| Not built | Why |
|---|---|
| An order by risk | A group that can rebuild has lost one voter of three, so all waiting rebuilds are equally endangered. Planned moves share the queue, but the planner allows only eight for each node. |
| A rate that follows the node's cores | Processes that share cores cannot know their share. |
| A cheaper replica | The profile has no function to remove; [the earlier options](cheap-rebuilt-replicas.md) stand. |

**Tests.** `TestStartRateFollowsTheReplicaCount`, `TestLeadersDoNotStartRebuildsSimultaneously`, `TestStuckRebuildsDoNotStarveOtherGroups`,
`TestReportsOfManyReplicasAreSpreadOverTime` and `TestWaitForALargeRebuildBeginsWithoutARound`.
