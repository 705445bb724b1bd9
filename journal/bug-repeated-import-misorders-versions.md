# A repeated import failed for good, or left a deleted object current

**Found by** an independent test of replication and imports.

| Steps | Result | Cause |
|---|---|---|
| Between two imports, a key is deleted and its noncurrent version expires. | The object stayed current, with exit status 0. | A marker without an older version got sequence 2, a rule that only a replica needs. |
| The older of two versions of one second expires between two imports. | `VersionConflict` for good | The survivor got the removed version's sequence. |
| In a replica: delete, remove the marker, import, delete, import. | `VersionConflict` for good | The new marker got the sequence of the object's second copy. |

The last two have one cause: a sequence depended on the position in the remote's listing.

| Option | Result |
|---|---|
| A hash of the remote's version ID in the sequence | Not built: its 8 spare bits cannot hold both the order and a hash. |
| That hash in the version's row | Not built: a new field, which no listing shows. |
| A search of neighboring sequences after a conflict | Not built: the versions of a key are copied on different nodes, and two could select one sequence. |
| Match each listed key with the bucket's own listing, by date, size and ETag | Chosen (`AlignSequences`). A version without a match gets an unused sequence. |

The first matching gave each version its newest copy in one pass. The property test showed after 318 cases that equal versions were then copied again.
It now takes the oldest copies, which finds a complete match if there is one, and then moves each to the newest that keeps the order.
Two versions with the same date, size and ETag still cannot be told apart, except by their order.

A replica's marker has no origin, so it still sorts lowest once the store has expired all older versions. If that would leave an imported object current, the shard now refuses it.

**Cost.** An import from another store lists the bucket here too.

**Tests.** `TestRepeatedImportsOfVersionsWithOneDateConverge`, `TestRepeatedImportDeletesAKeyWhoseVersionsHaveExpired`, `TestRepeatedImportOfAReplicaFollowsDeletions`
and `TestImportRefusesACurrentDeleteMarkerBelowAnOlderVersion`.
