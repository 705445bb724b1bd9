# The timeline of a rebuild

## Problem

The target is 8 s from a wipe to `wait-healed`, of which the transfer needs 4.5 s. On the simulated clock, with round trips of 1 ms
and nearly empty shards, a rebuild took 2.5 to 3.6 s.

## Waits

`TestRebuildTimelineHasNoIdleWait` wipes one of three or eight nodes. The times are from the previous stage, in ms: ranges of 24 runs
before, and medians of 120 runs after.

| Stage | Before | After | Change |
|---|---|---|---|
| Rejoin | 8 to 35 | 20 | none; the higher value includes the election of a control leader |
| Plan | 11 to 13 | 5 | The pause between rounds applies only after four in a row. |
| Map on all nodes | 12 to 17 | 1 | The same for the pause between polls. |
| Replicas created | 2,200 to 3,000 | 5 | The [random delay](rebuild-start.md) is removed. |
| Snapshots installed | 3 to 6 | 8 | none |
| Promoted | 17 to 19 | 9 | The end of a snapshot wakes the leader. |
| Whole rebuild, idle | 2,500 to 3,000 | 69 | |
| Whole rebuild, 500 PUT/s | 2,500 to 3,600 | 210 | 350 before repair shortened its wait for a body in flight |

Two more waits were found by reading, and their gain was not measured. Raft ignores a membership change from a new leader with
unapplied entries, which then waited 5 s; a ReadIndex now precedes it. `wait-healed` paused 2 ms per node after each round, 180 ms at 90 nodes,
and watched one shard; it now watches up to 32.

## The first second

Six four-core machines, 1 Gbit/s links, 300 PUT/s and 300 GET/s, 60,000 objects or more. Each cell is one second's p99 in ms on the
shards of the wiped node. Before the fault they were 35 to 55 for PUT and 22 to 30 for GET.

| Event | PUT | GET |
|---|---|---|
| Kill and wipe together, f128536 with its random delay | 98 | 80 |
| Kill and wipe together | 144, 109, 98 | 115, 100, 92 |
| The kill alone | 76, 94 | 98, 92 |
| The rebuild's start, 6 s after the kill | 105 | 61 |
| The same at a repair rate of 10 MiB/s | 47 | 27 |

**Wrong guess: 24 simultaneous membership changes need staggering.** They cost about a quarter. Most of the first second is the elections
after the kill, and the rest is bytes: the first pace of the links, or snapshot pages. These runs do not separate those two.

## Spreading

A wiped node used to rebuild alone if the bytes over the configured rate were under 20 s. The rate of 400 MiB/s says nothing about a
link of 1 Gbit/s. Spreading costs a refill, but that cost grows with the gain, so there is no size at which a threshold is needed. The
only exception is a node that kept its bodies.

| Build | Load | Bodies | Healed, s |
|---|---|---|---|
| f128536, one receiver | as above | 33,000 | 56.1 |
| Spread | none | about 30,000 | 10.8; five sending links need about 8 |
| Spread | as above | 33,000, 33,000, 41,000, 49,000 | 32.7, 32.1, 36.7, 48.2 |

Under load the target of 20 s was missed: repair's pacing held each source to about 42 MiB/s, of about 75 that clients left.

- **Equal machines do not receive equally.** Their rates differed threefold, and the wiped node was fastest. With the rates of the previous
  rebuild and one change of target, the six receivers finished within the last 9 s of 37.
- **Only the rates of nodes that rebuild are used.** A node that fetches a few late bodies reports its demand, and would never get a shard.
- **A change of target** healed a simulated cluster, in which the wiped node's syncs took ten times as long, in 17 s; that node alone needed 205 s.
  The slow target must stop fetching for its other shards to gain, so it retires as soon as the new one has the log.
  A shard changes its target for speed once, because slow sources would make every target look slow.
- **Its cost:** one to three of 24 shards changed their target in a run, the first after 2.4 to 2.7 s, when the rates are least certain. The sources sent
  1.05 to 1.12 times the lost bytes, against 1.02 for one receiver.
