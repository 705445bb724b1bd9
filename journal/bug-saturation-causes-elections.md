# Saturation alone causes elections

Found by the [saturation runs](tail-latency.md#saturation). It is open.

**Cause.** A saturated node hardly runs during its garbage collector's mark phase, and its peers take that for silence.
Six nodes shared four cores of a busy machine under 512 writers and 512 readers of 4 KiB, with `GODEBUG=gctrace=1`. Each collected about every 13 s, for up to 0.7 s.
In the sampled collections, assists did most of the marking, and the heap grew by only 2 to 4 MB.
All 17 slow verdicts of one run came 0.1 to 1.4 s after their subject began a collection. Chance would put about two there.

**Attempt.** One build required 28 silent rounds instead of up to 14 while the cluster counts as saturated.

| Build | Duration | Elections |
|---|---|---|
| Unchanged | 240 s | 39 |
| Unchanged | 200 s | 63 |
| 28 rounds | 200 s | 0, with three verdicts |

It was not kept. A saturated cluster would find a silent leader after about 1.3 s instead of 0.7, one run is little evidence, and the slowest request still took 3.1 s.
A shorter mark phase, by fewer pointers or fewer goroutines, was not tried.

**Test.** `test/knownissues/saturation_causes_elections.py` is expected to fail. It did not in one run on 32 cores.
