# One fast clock postdated versions

A review of the [clocks](clocks.md) found it, and the manual listed it as a limit. In the simulation, with one voter a year ahead and one down, a restarted
leader dated a version a year ahead, and its COMPLIANCE retention with it.

## Cause

An absent voter's last sample decides between two clocks. A new process had none, and took the later clock.

## Fix

From cluster version 3, a node that cannot sample a voter takes over a peer's sample of it. That sample only decides between two clocks, and ends no deadline.
If nobody has one and the two clocks differ by over a minute, the shard refuses writes with 503 until the clock is corrected or the voter returns.
So one wrong clock postdates by at most a minute.

The client's signing time cannot decide instead: SDKs adopt the clock of their server.

Dating only `Last-Modified` by the earlier clock would not help either. The two samples are the same whether one clock is fast or the other slow, and an early date makes a sync in the other
direction miss the version. Only a refusal is right in both cases, and it would stop a shard for a few seconds of skew. `TestKnownIssueFastClockPostdatesAVersionWhileAVoterIsDown` shows the remainder.

## Test

`TestFastClockPostdatesNoVersionAfterRestartsDuringAnAbsence`. `TestKnownIssueWrongClockStopsWritesAfterRestartsDuringAnAbsence` shows the cost.
