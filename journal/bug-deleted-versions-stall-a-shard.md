# One DeleteObjects stalled a shard after many versions were deleted

Found by an independent test of the limits. After 600,000 versions of a key were deleted, a DeleteObjects that named it 1,000 times stopped its shard for 5 to over 10 s.

## Cause

For a key without a current version, each item stepped over the tombstones of its whole history, inside apply.

## Options

- **A row with the key's newest sequence.** It would also spare each GET its scan, but needs a new format and a write per version.
- **Remembering absent keys within a command.** It misses a key whose oldest marker remains, and items that add and remove a null marker in turn.
- **Remembering the empty ranges of sequences within a command.** Chosen. It changes no result, so it needs no cluster version. The request took 0.18 s instead of 5.4, in one run each.

## What remains

Each request for such a key still makes one scan, of 5 to 30 ms, until a compaction removes the tombstones.

## Tests

`shard.TestOneDeleteScansTheDeletedVersionsOfAKeyOnce` and `shard.TestLookupAcrossGapsEqualsAScan`.
