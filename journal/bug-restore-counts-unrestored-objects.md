# A restore counted objects that stayed private as restored

Found by an independent test of the operator's tools: a run with an older file made an object private, and a run with the current file
reported it as restored.

## Cause

The command never removes the ACL `private`, which a user may have set, but did not report that. It also exited with 0 for changed objects,
and for missing ones in a private bucket, and named none of them.

## Fix

Each key has one outcome. Every object that is not restored whole is named, and fails the command unless `--allow-missing` is given.

## Test

`clients.TestRestoreNamesEachObjectThatItDoesNotRestore`.
