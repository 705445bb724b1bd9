# The latency variance of many sources holds a rebuild at its floor

Fixed by [a controller on each node](pace.md). Found by giving the start rate commit latencies that do not depend on repair.

## Symptom

The table has the simulated seconds in which the jobs of 16 GiB start, with one seed. The floor takes 240 s.
Lognormal latencies have a median of 5 ms and a sigma of 0.75.

| Sources | Commits per second on each | Constant | Lognormal |
|---|---|---|---|
| 1 | 200 | 60 | 77 |
| 1 | 10 | 60 | 100 |
| 16 | 200 | 60 | 239 |
| 16 | 10 | 60 | 239 |

The floor holds, and with it P5 at its stated size. A larger backlog can stay at the start rate's highest floor, 200 MiB/s.

## Cause

A node's slowdown is the mean of one short window over its usual latency, so it has a sampling error. `recordSlowdown` keeps the
highest of all nodes. With many nodes, that maximum stays near or above the target of 1.25 without any effect of repair.

## Why the start rate could not be repaired

Longer windows would delay the backoff, and a mean over the nodes would hide one overloaded source. Neither was tried: their effect on P4
needs measurements on real disks. A controller on the tail of latency [had the same defect](bug-usual-tails-of-sources-add-up.md).

## Test

`pace.TestWorkThatDelaysNoClientRunsAtFullSpeedOnEachOfManyNodes` has the same latencies and backlog, and allows 9 s for each of 16 sources.
