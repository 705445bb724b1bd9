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

Each further interval costs every capped disk one more pause per measurement, and those pauses decide the clients' p99. A smaller tolerance would
need new measurements on real limiters. Neither was tried, and either only makes the error rarer. A disk with declared limits measures none.

## Tests

`iosched.TestKnownIssueRandomPausesAreTakenForALimit` is expected to fail. `TestFurtherRandomPausesEndAFalseLimit` bounds the hold.
