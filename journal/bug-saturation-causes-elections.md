# Saturation alone causes elections

Found by the [saturation runs](tail-latency.md#saturation). It is partly fixed.

**Cause.** A saturated node hardly runs during its garbage collector's mark phase, and its peers take that for silence.
Six nodes shared four cores of a busy machine under 512 writers and 512 readers of 4 KiB, with `GODEBUG=gctrace=1`. Each collected about every 13 s, for up to 0.7 s.
In the sampled collections, assists did most of the marking, and the heap grew by only 2 to 4 MB.
All 17 slow verdicts of one run came 0.1 to 1.4 s after their subject began a collection. Chance would put about two there.

**Fix.** While the cluster counts as saturated, silence must last up to 25 rounds instead of 14, in proportion to the tolerance. That still precedes
the leader timeout of 1.5 s. An earlier build with 28 rounds had no election in 200 s, against 39 in 240 s and 63 in 200 s.
These alternating runs of 80 s shared their four cores with other work, at a load average of 190 to 230 on 32 cores:

| Rounds | Elections | Slow verdicts |
|---|---|---|
| 14 | 146, 74 | 30, 27 |
| 25 | 25, 19 | 13, 8 |

**Cost.** A saturated cluster finds a silent leader after up to 1.25 s instead of 0.7. So does one whose usual round trip or log sync exceeds 50 ms.

**Wrong guess.** Collections began only 4 MB below the heap's goal, which was taken for the cause of the assists. A build started each at 70% of the
permitted growth. The heap still grew by only 1 to 3 MB during the mark phase, which lasted as long, and there were 101 elections in 100 s against 123.
Presumably the minimum assist of each goroutine suffices to do the marking.

The [allowance for queues](bug-queues-outlast-timeouts.md) removed the closed connections, but not the slow verdicts.
In runs of 60 s, with two or three clusters on four cores of a busy machine, there were 24 and 3 elections before it, and 29, 1 and 4 with it. A build whose followers replace no slow leader while
their own queues are long had 23 and 9, and was dropped. Presumably most of these elections are handovers by a node that its references find slow.

## The allowance for queues

Raft's timeouts grew with the nodes' queue delays, but two verdicts on slow nodes did not. Two clusters of six nodes shared two cores of a busy machine for 100 s, one with each build.

| Build | Elections | Slow verdicts |
|---|---|---|
| Before | 8, 0, 1, 4, 16 | 7, not counted, 3, 5, 6 |
| The examination adds the median allowance of its references | 6, 9, 0, 1 | 0, 2, 1, 3 |
| The comparison of a leader adds that of the other voters too | 3, 0, 0 | 0, 0, 2 |

**Wrong guess.** The slow verdicts were taken for the only cause. A build that logged each campaign showed 25 and 45 in two runs, mostly without any verdict. They came from the comparison
of a leader with its voters: on a saturated machine, the shortest of twelve probes to one node is easily five times that to another.
Neither check uses the allowance of the node that it judges, so one node with a CPU quota is found as before.

**Still open.** With a sixth of a core, a node is silent for up to 2.5 s now and then, presumably in its collector's mark phase, which exceeds the allowance of 0.3 to 0.8 s. That cannot be told from a pause.
With two thirds of a core for each node, the earlier build had no election in 40 s either.

**Tests.** `TestSilenceMustOutlastTheQueueAllowanceOfTheReferences`, `TestComparisonAllowsForTheQueuesOfTheMajorityOnly` and `TestSaturatedClusterKeepsABrieflyPausedLeaderAndReplacesASilentOne`. `test/knownissues/saturation_causes_elections.py` is expected to fail on a busy machine.
