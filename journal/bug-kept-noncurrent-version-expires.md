# `NewerNoncurrentVersions` could expire a version that must be kept

Found by code review, and shown in package tests.

## Cause

The planner counted a key's noncurrent versions as it scanned, and kept that count between calls. Apply did not count at all, so a deletion of
a newer version in between went unnoticed.

## Fix

The planner keeps no count between calls. From cluster version 3, the entry carries the number to keep, and apply counts again. Both use
one cursor, which reads each row once. Noncurrent delete markers still count as versions.

## Tests

`shard.TestExpireChecksNewerNoncurrentVersionsAtApply`, `TestResumedScanCountsNoncurrentVersionsAgain`.
