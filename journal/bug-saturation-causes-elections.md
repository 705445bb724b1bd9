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

**Still open.** A longer stall cannot be told from a silent node within the leader timeout.

**Tests.** `TestSaturatedClusterKeepsABrieflyPausedLeaderAndReplacesASilentOne`. `test/knownissues/saturation_causes_elections.py` is expected to fail on a busy machine.
