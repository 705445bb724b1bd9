# The repair dispatcher ran in a busy loop during a pause

Found by the simulation (seed 2309393, 1 of 150 runs), where it stopped the clock. No release has it.

## Cause

No repair job starts in the first second of every 16 while clients write. `startRate.updateRate` returned early in that pause, and kept `hasWaitingJob`.
If the last commit then became too old, for example because a body disk hung, the job started, and `nextStartTime` passed. `Advance` still returned it as the
time to wake up, so the dispatcher's timer fired without a delay until the pause ended. That uses a core for up to a second, and never ends on a simulated clock.

## Fix

Every `Advance` clears `hasWaitingJob`, so it is set only by a job that waits for a time in the future.

The first guess was a lack of CPU, since six reruns passed and the report had only the end of a goroutine dump. A schedule that
[times out](../docs/simulation.md) now reports its CPU time, the progress of its clock and the goroutines that are not durably blocked.

Seed 2303780 hung once too, and also has hung body disks. It passed 150 runs without the fix, so its cause is not confirmed.

## Test

`schedule.TestWakeTimeIsInTheFutureWhenCommitsEndDuringAPause`.
