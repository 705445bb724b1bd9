# Write-offs erased the results of calls

**Found by** an independent test of the operator's tools. After 40 write-offs of unfinished uploads in one shard, an SDK's retry replaced a newer write, six seconds after its first attempt. 26 did not suffice.

## Cause

A write-off closes up to five epochs, and those counted towards the rotation of call results. They used up the rotations that a shard postpones for its clock.

## Fix

From cluster version 3, an epoch that a write-off opens rotates no results. Entries of version 2 keep their effect.

## Tests

`shard.TestWriteOffsKeepTheResultsOfCalls`.
