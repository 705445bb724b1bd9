# Repair pacing kept a stale baseline, and lost its limit after a stop

Found by a developer who reread the [pacing by commit latency](bug-rebuild-exceeds-latency-bound.md), and reproduced in the scheduler's model.

| Case | Before | After |
|---|---|---|
| 300,000 bodies of 64 KiB with one copy; client load triples commit latency 2 s after the start | 238 s | 91 s |
| The same with 256 KiB, for which the two upload caps need 92 s | 373 s | 156 s |
| A burst ends during the rebuild | Repair may use 3.75 times the true baseline. | 1.25 times |
| The process is stopped for 20 s while a job waits | The rate rises 148 times. | 1.13 times |
| The same for an hour | The rate is infinite from then on. | 1.13 times |

## Cause

A leader measured its usual commit latency only while it neither sent nor received repair, so never during a large rebuild.
`updateRate` applied one reported slowdown to all the time since its previous call.

## Fix

While clients write, every receiver starts no job in one second of 16, by the clock that the links' calibration shares. Leaders renew their baseline then.
A rebuild's first 8 s are exempt. The rate, and the links' calibrated round trips, stay unchanged through a pause, and the floor makes up for it.
A sample from a pause counts as no higher than the latency before it, or one stall would raise the baseline until the next.
One call of `updateRate` grows the rate by at most half a second's worth.

| Option | Why not |
|---|---|
| Let the baseline drift towards the recent latency | Repair's own delay becomes the baseline, without a bound. |
| Pause only a receiver that is at its floor | It never notices that the load has fallen, and another receiver keeps the source busy. |
| Exempt chunks with one copy | A wipe beside a paused node would then have no latency bound. They already start first. |

**Cost:** a rebuild under write load that its hardware limits takes up to 7% longer. Delay that outlasts a pause, such as a volume's throttling, partly counts as usual.
A pause renews nothing on a node that an earlier release fetches from, or whose fetches in flight outlast it.

## Ten minutes

If repair itself triples commit latency at every rate, the floor starts 300,000 bodies of 64, 160 and 256 KiB in 240, 240 and 375 s at the default `repair-rate`.
With `replace-after` added, the last is 675 s. On a link that clients saturate, the links' older floor of 100 MiB/s needs 750 s for it.
In both cases the latency bound and the ten minutes cannot both hold. These are figures of the model.

## Tests

In `schedule`: `TestLatencyThatRisesDuringARebuildDoesNotHoldItAtTheFloor`, `TestUsualLatencyFallsWhenABurstEndsDuringARebuild` and `TestStartRateDoesNotGrowWhileTheProcessIsStopped`.
`TestRepairThatSlowsCommitsAtEveryRateStaysAtItsFloor`, `TestStallDuringAPauseDoesNotRaiseTheUsualLatency` and `TestPauseKeepsTheCalibratedRoundTripOfALink` cover what a pause must not change.
