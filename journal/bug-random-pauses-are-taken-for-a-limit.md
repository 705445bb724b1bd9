# Random pauses of a disk can be taken for a limit

Open. Found by a review of a weakened test.

## Symptom

On the simulated SSD, which has no limit, repair wrote 852 MiB/s where the other seeds reached 1,146 or more. Two of 60 seeds show it, with a pause
every 300 ms or every second on average. The false limit holds for five further pauses or two minutes. No data or client request is affected.

Ten seeds ran for two minutes at each mean interval. Only pauses that cease after the match leave a limit for its whole hold.

| Mean interval | False limits | Longest | Time under one | MiB/s |
|---|---|---|---|---|
| 300 ms | 37 | 4.6 s | 6.0% | 1,046 |
| 1 s | 2 | 3.2 s | 0.4% | 1,317 |
| 5 s | 0 | | | 1,423 |

## Cause

Two successive intervals between pauses had nearly the same duration and work by chance. That is all the [evidence](disk-scheduler.md) that a limit needs.
`TestRandomPausesAreNotTakenForALimit` checked only a minimum rate, which had been lowered for that seed.

## Why it is open

Three stricter rules were tried in the simulation. Each only makes the error rarer, and delays the measurement of a real limit, whose pauses decide the clients' p99.
False limits are counted over ten seeds of one minute, with a pause every 300 ms. The p99 is that of clients in the first 20 s of a repair, over 20 seeds.

| Rule | False limits | Effect on a capped disk |
|---|---|---|
| Two intervals within 15% (current) | 23 | |
| Three intervals | 3 | The p99 of writes rises from 42 to 54 ms, and `TestRepairUsesSpareTimeWithinTwiceTheClientLatency` fails. |
| Two intervals within 5% | 4 | None if its pauses end exactly. With up to 10 ms of jitter, the p99 of writes rises from 50 to 59 ms, and that of reads from 49 to 66 ms. |
| The pauses must match too | 8 | On the sliced disk, the p99 of large writes rises from 25 to 32 ms. |

A disk with declared limits measures none.

## Tests

`iosched.TestKnownIssueRandomPausesAreTakenForALimit` is expected to fail. `TestFurtherRandomPausesEndAFalseLimit` bounds the hold.
