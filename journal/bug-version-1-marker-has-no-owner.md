# At cluster version 1, a paused leader made a replay take effect and a new call have none

An independent test of the [fix for forked clients](bug-version-1-keeps-faults.md) paused a shard's leader. Replays by nginx deleted 15 to 22 of 24 newer
objects, and 15 to 20 of 24 PUTs by a forked client got 200 without an effect.

## Cause

A marker's result said only that it was repeated. After a proposal with an unknown outcome, the gateway could not tell its own marker from another request's.

## Fix

A marker deletes a version that cannot exist. Every release repeats that version ID in the remembered result, so it identifies the marker's owner: the proxy's
request, or else a random number. A new call's request ID is derived from its owner, so its replays share it. The proxy's ID needs no marker of its own.

Answering 503 to the ambiguous case would not do: the forked client's retry would get the first call's result.

## Test

`TestVersion1TellsANewCallFromAReplayWhileTheLeaderIsPaused`.
