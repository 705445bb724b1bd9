# Random pauses of a disk can be taken for a limit

Fixed. Found by a review of a weakened test.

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

## Rules that failed

Three stricter rules were tried in the simulation. Each only makes the error rarer, and delays the measurement of a real limit, whose pauses decide the clients' p99.
False limits are counted over ten seeds of one minute, with a pause every 300 ms. The p99 is that of clients in the first 20 s of a repair, over 20 seeds.

| Rule | False limits | Effect on a capped disk |
|---|---|---|
| Two intervals within 15% (current) | 23 | |
| Three intervals | 3 | The p99 of writes rises from 42 to 54 ms, and `TestRepairUsesSpareTimeWithinTwiceTheClientLatency` fails. |
| Two intervals within 5% | 4 | None if its pauses end exactly. With up to 10 ms of jitter, the p99 of writes rises from 50 to 59 ms, and that of reads from 49 to 66 ms. |
| The pauses must match too | 8 | On the sliced disk, the p99 of large writes rises from 25 to 32 ms. |

A disk with declared limits measures none.

## Fix

Those rules made every disk pay for the evidence. Now only a disk that has behaved as no token bucket does needs more than one match, up to seven in a row:

- one more for each isolated pause of the last two minutes. A disk at its limit pauses again within 250 ms;
- all seven if one of the last three seconds moved more than the supposed limit allows.

| Mean interval | False limits in 20 runs of two minutes | MiB/s | Seconds until a real cap beside these pauses is learned |
|---|---|---|---|
| 300 ms | 70, now 0 | 1,041, now 1,081 | 0.4 to 0.8, now 1.0 to 5.2 |
| 1 s | 3, now 0 | 1,315, now 1,319 | 0.3 to 0.7, now 0.9 to 3.6 |
| 5 s | 0 | 1,424 | 0.4, now 0.6 to 1.7 |

The tests of capped disks without random pauses pass unchanged. The two rules were not measured separately.
If a disk's first three pauses are evenly spaced and fall into the first second of a repair, nothing tells them from a cap. Five further pauses or the hold end that limit.

## Tests

`iosched.TestRandomPausesAreNotTakenForALimit` and `TestFewEvenPausesOfAFasterDiskSetNoLimit` fail without the fix. `TestLimitIsLearnedBesideRandomPauses` bounds its cost.
`TestFurtherRandomPausesEndAFalseLimit` now gets its false limit from a cap that disappears.
