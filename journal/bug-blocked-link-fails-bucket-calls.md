# One blocked link failed bucket calls

Found by code review, and shown on the real programs with a proxy between one node and the control leader.

## Cause

Calls to a shard's leader were relayed around a blocked link, and calls to the control leader were not.

## Fix

If a control voter names a leader that the caller suspects, the call is repeated through that voter, with the relay of cluster version 2.

## Tests

`control.TestCallReachesTheControlLeaderDespiteABlockedLink`.
