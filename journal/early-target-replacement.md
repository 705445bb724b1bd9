# Replacing a slow target after one second

**Problem.** A shard of 760 MB needs 3 s on a good receiver, and the goal is 6 s. On 30 and on 90 machines, [replacements](rebuild-tail.md) were decided 2.15 to 3.4 s after the kill, and ended at 6.0 to 7.5 s.
One receiver's host began to starve it after 2 s. It kept its shard, with 300 MB left at 16 MB/s, for over 10 s.

## Causes

1. **The typical rate included the wait for the snapshot,** which in the first second makes it a third too low. With the factor of 1.5 and a second for the restart, only a target below 40% of the others seemed slow.
   The real stragglers were at 35 to 50%.
2. A target was judged after a second and a quarter of that inflated time, counted from a sample that came up to 250 ms after its first backlog.
3. **A mean since the start hides a collapse.** The less is left, the longer the mean needs to fall far enough.

## Is a decision after one second sound?

Twelve recorded rebuilds on 30 machines, with 110 receivers and samples every 0.5 s, were replayed. Bodies began to arrive at 0.5 s. A rule replaces a target if its remaining time at its rate so far exceeds a factor times that of a new one.
The replay assumes that the new target is as fast as that run's median receiver with little steal time, so it ignores slow sources. The last column is the mean of the slowest of 24 random receivers; it is 12.0 s without changes.

| Decided at | Only targets with much steal time | Factor | Changes | Of which gained | Worst loss | Slowest of 24 |
|---|---|---|---|---|---|---|
| 1.0 s | yes | 1.25 | 10 | 9 | 0.2 s | 8.4 s |
| 1.0 s | yes | 2 | 4 | 4 | none | 9.0 s |
| 1.0 s | no | 1 | 29 | 22 | 1.0 s | 6.7 s |
| 1.0 s | no | 1.5 | 15 | 14 | 0.2 s | 8.0 s |
| 1.5 s | no | 1.5 | 8 | 7 | 0.3 s | 7.6 s |
| 2.5 s | no | 1.5 | 4 | 4 | none | 7.9 s |

**It is sound, because an early change is cheap:** a wrong one costs at most the second that has passed. No single moment catches every straggler, since some become slow later, so the rule runs after each sample.
A factor of 1 was best here, and is rejected: it changes a quarter of all targets, and repeats the work of each shard whose sources are slow, which in production takes hours.

## Design

[The manual](../docs/membership.md#slow-targets) has the rules. Rates now count from a target's first backlog, and samples are 125 ms apart.

- **Small shards wait longer.** Bodies arrive in batches of 4 MiB, so a typical target must have received 32 MiB or a quarter of its shard.
- **The factor follows the likely cause:** 1.25 for a late target, 1.5 for a timely one, and 2.5 if a source is late or sends another shard too.
- **A collapse counts at twice the rate of the last third of the time,** and of at least a second. The typical rate falls in the same way, so a stop of all targets changes none.
  The last sixteenth of a shard is exempt: its bodies may wait for a source, and sizes differ between reports.

## Result

`go test ./test/scenarios -run MeasureRebuildTail -tail.bodies 2048 -tail.size 131072 -v`: 18 simulated nodes, and four shards of 256 MiB that take 4 s each. Seconds until all have settled, in three runs.
Both builds have the [new ranking](rebuild-target-ranking.md).

| Fault of one shard | Before | After | Changes, after |
|---|---|---|---|
| none | 4.4 to 4.8 | 4.8 | 0 |
| The receiver is starved | 6.2 to 6.4 | 5.4 | 1 |
| Its link has 40% | 6.8 to 10.8 | 5.2 to 5.4 | 1 |
| Its link falls to 5% after 2.4 s | 37.6 to 38.0 | 8.4 to 8.8 | 1 |
| A third of all nodes are starved | 4.8 to 10.0 | 4.8 to 9.4 | 0 |
| A source is starved | 4.8 | 4.4 to 4.8 | 0 |
| The leader is 300 ms away | 8.4 to 8.6 | 7.4 to 11.2 | 0 |
| Both sources' links have 20% | 10.8 | **12.4** | **1** |

In a traced run, the starved receiver was replaced within 0.75 s of the wipe. With shards of 32 MiB the gain is within the noise, because of their few batches. **Nothing here was measured on separate machines.**

**Cost.** Two slow sources that answer probes in time and have no steal time cause one useless change, which cost 1.6 s. The target's rate cannot tell whose link is slow.

## Fixed waits

With 90 simulated nodes, 720 nearly empty shards and round trips of 1 ms, `wait-healed` returned 78 to 114 ms after a wipe, also after that of the control leader:

| Step | ms |
|---|---|
| The node has rejoined | 12 to 15 |
| The placements are committed, including the probes | 25 to 28 |
| Every node has the map | 2 |
| The new replicas exist. A leader spaces its starts by 20 ms. | 5 to 24 |
| The snapshots are installed, and the joint configurations have ended | 12 to 18 |

The joint configuration ends before the bodies arrive, and `wait-healed` does not wait for a placement to settle. So the settlements' pause of 180 ms and the leaders' backoff of up to 500 ms do not count.
On real machines, the placements followed the node's start by 94 to 182 ms, and `wait-healed` returned within 0.3 s of the last body. That is its last round, which waits for the slowest node. No timer was worth removing.

## What stands in the way

A shard has two sources and one receiver. If both sources are starved, no target helps. A receiver that collapses late costs the time so far plus a whole transfer.
