# The remaining time in `status` was wrong

Found by the [rebuild measurements](rebuild-matrix.md): it was within 25% in 5 of 31 rebuilds. With the [slow start](bug-rebuild-exceeds-latency-bound.md), its median error was 31 to 516%.

**Cause.** It divided the backlog by the recent rate. That rate follows the clients' latency, grows for most of a short rebuild, and changes as other receivers finish.
[Several formulas](failover.md#the-estimate) had missed the goal before.

**Fix.** `status` no longer predicts. It gives a lower bound: the time that a node's sources need for its backlog at their upload caps, rounded down.
It gives none below a second. Deleting the missing objects, raising the cap, or a source outside the shard can still end a rebuild sooner.
The warning `repair_slow` keeps the extrapolation, as a conditional, and without the guess that a throttled node speeds up.

| Option | Why not |
|---|---|
| A range up to the scheduler's floor | The floor only lifts repair's own limits. A slow disk or link stays below it. |
| An estimate once the rate is steady | It is still wrong after a change of load, and in a tail with fewer sources. |

**Cost.** While client latency limits repair, the bound is far below the true time. The JSON has `minimum_seconds` instead of `estimated_seconds`.

**Tests.** `health.TestRepairTimeIsALowerBoundWhateverTheRecentRate`. In one rebuild of 54 s on real processes (`single-replica`, 10,000 objects, a cap of 8 MiB/s),
the bound was 0.78 of the true remaining time at the median, and at most 0.82. The rebuild of the former expected-to-fail test took 8 s, and showed no time.
