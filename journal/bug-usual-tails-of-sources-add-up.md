# The usual latency tails of many sources slow a rebuild

This concerns a controller that [was removed](repair-controller.md). Commit 4884ca0 has it, with the tests named here.

Open. Found by giving the controller latencies that do not depend on repair.

## Symptom

The table has the simulated seconds in which the jobs of 16 GiB start, with one seed. The test offers at most 800 MiB/s, and the floor
takes 240 s. Each source commits 200 times per second. Lognormal latencies have a median of 5 ms. Bimodal ones are 1 or 10 ms, equally often.

| Sources | Constant | Lognormal, sigma 0.5 | Sigma 0.75 | Sigma 1 | Bimodal |
|---|---|---|---|---|---|
| 1 | 22 | 22 | 23 | 23 | 22 |
| 2 | 22 | 22 | 28 | 57 | 22 |
| 4 | 22 | 23 | 73 | 118 | 24 |
| 16 | 22 | 26 | 200 | 230 | 204 |
| 16, with the candidate below | 22 | 23 | 23 | 38 | 36 |

The floor still holds, and with it P5 at its stated size. A larger backlog can stay near the floor's limit of 200 MiB/s.

A receiver of cluster version 3 gets the same late share as `CommitSlowdown`, and keeps its maximum for 500 ms. At sigma 0.75, its start rate
took 66 s with one such source, 137 s with two and 225 s with 16, against 57 s with constant latency.

## Cause

Some requests exceed 1.75 times the usual p99 without any repair. Each raises its node's late share for a few tens of milliseconds.
`mergeReports` takes the highest current share. These peaks rarely overlap, so the integral of their maximum is nearly the sum over the
nodes. It exceeds the budget of 0.4% although each node stays within it.

## Why it is open

The candidate integrates the excess per node, and follows the report of the node with the highest integral. It changes nothing for one node.
With 10 commits per second on 16 sources it helps less: 79 s instead of 86 at sigma 0.75, against 31 s with constant latency.

It also gives each source the whole budget, and a client's request involves several nodes. Its effect on P4 has not been measured on real disks.

## Test

`schedule.TestKnownIssueUsualTailsOfManySourcesSlowARebuild` is expected to fail. It also checks the floor.
