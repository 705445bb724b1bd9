# A closed log pipe ended nodes

**Found by** an independent test of storage and limits. After the readers of the nodes' standard error had exited, the crash of one node ended the other four.
A healthy cluster logs nothing, so the fault stayed latent until all nodes logged the same event. Commit 1d27b62 has it too.

## Cause

Go ends a process with SIGPIPE when a write to descriptor 1 or 2 gets EPIPE.

## Fix

The server ignores that signal. Its log records are then lost, as they are behind a full pipe.

## Tests

`process.TestClusterWorksAfterTheReaderOfItsLogHasExited`.
