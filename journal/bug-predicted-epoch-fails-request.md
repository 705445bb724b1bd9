# A predicted epoch and a lost response gave 503

A review found it, and the manual listed it as a limit. An independent test showed it: after an outage of 215 s, deletions through an idle gateway got 503
when one node was paused.

## Cause

The gateway extrapolated the epoch of a request from its clock, although the shard had stood still. A proposal without an answer fixes the request's epoch,
because a second epoch could apply it twice. The next leader then refused that epoch.

## Fix

Only the epoch of a chunk is predicted. A proposal uses an epoch that a replica has reported within the last minute.
A write without a body to a shard that the gateway has not used for a minute costs one more round trip. An upload learns the epoch from its receipts.

## Test

`gateway.TestRequestOnAStaleRouteTakesEffectOnceDespiteALostResponse`.
