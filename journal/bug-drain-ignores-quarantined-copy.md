# A drain called a disk with an only copy safe to remove

Found by an independent test of the operator's tools.

## Symptom

An object had one copy left, on a disk that gave EIO for one of its blocks until it was reset. `disk drain` exited with
status 0, and the object was lost with the disk.

## Cause

A drain fails on an unreadable body. But the first EIO, even that of an earlier drain, moves the body's row from the index
to the quarantine, and the drain passed only over the index.

## Fix

Once the index names no body on the disk, the drain rereads its quarantined copies. It moves a good one and fails on an
unreadable one, until repair has stored that body elsewhere on the node or it is deleted. A copy with wrong bytes still blocks nothing.

## Test

`TestDrainFailsWhileAQuarantinedCopyIsUnreadable`.
