# One fast peer set a gateway's clock

Found by the simulation, in one of several thousand schedules.

## Symptom

A node with the right time refused a correctly signed request with `RequestTimeTooSkewed`.

## Cause

Its only answering peer was two hours ahead, and for one second the map had every other node as down. The
[comparison of clocks](bug-slow-gateway-accepts-expired-signature.md) then needed no confirmation, but still returned the later of the two.

## Fix

A peer that answers counts as live whatever the map says, so the request waits for a third clock. Without any live peer, the node uses its own.

## Test

`replica.TestOneFastPeerThatTheMapHasAsDownSetsNoClock`.
