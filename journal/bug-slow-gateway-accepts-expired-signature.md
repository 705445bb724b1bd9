# A gateway with a slow clock accepted expired signatures and keys

A review of the [clocks](clocks.md) found it, and the manual listed it as a limit. The simulation showed it for a signature and for a read with an expired key.

## Cause

The S3 server compared each lifetime with its own wall clock.

## Fix

Each node samples four storage nodes, and uses the median of those clocks and its own if that is later. `Date` then has that time, because SDKs sign by it.
A clock is never corrected backwards, since the samples are behind after a [suspend](bug-suspend-backdates-version.md).

It costs four calls per node every 5 s, and the first request of a process waits for a sample. A new process answers 503 while no peer has answered, or only
one whose clock is over a minute ahead and which has no sample of a third.

A check by the shard's leader would need no samples, but it would miss bucket calls, and equal reads could no longer share a query.

The admin port still uses the node's own clock, so that `status` works on a node that nobody confirms.

A wrong guess: a peer without the method first counted as one of the first release, which agrees with any clock. Two of 600 simulated schedules
failed, because a starting node has no handler either. The map now tells the release.

## Tests

`TestGatewayWithASlowClockRefusesExpiredSignaturesAndKeys` and `replica.TestStartingPeersConfirmNoClock`.
