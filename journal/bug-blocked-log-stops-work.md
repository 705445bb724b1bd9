# A full log pipe stopped all rebuilds

Found by an independent test of the operator's tools: nobody read the control leader's standard error, and a wiped node was never rebuilt.

## Cause

Each log call wrote to the pipe under the handler's mutex. Raft logs nothing in a steady state, so the node kept its leaderships.

## Fix

Records go through a queue of 4 MiB. A full queue drops them and later logs their number. An exit waits for the queue for up to 5 s.
A panic or SIGKILL can now lose the records of its last moment.

## Tests

`process.TestClusterWorksWhileNobodyReadsItsLog`, `TestBlockedLogDropsRecordsAndCountsThem` in `cmd/kavrel`.
