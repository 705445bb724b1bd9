# A removal dropped unproven writes without a question

Found by an independent test of the operator's tools. After a recovery, one node kept the only record of acknowledged writes.
Its drain said "safe to remove", and `node remove` needed neither `--force` nor `--yes`.

## Cause

The check of last copies considered only bodies that a shard refers to.

## Fix

It fails while the node reports an unproven log. The drain first waited for that like for missing bodies, but only an operator ends it, so a script hung. It now exits with an error.
A node that does not answer cannot report such a log, and is removed as before.

## Tests

`TestNodeWithUnprovenWritesIsNotSafeToRemove`.
