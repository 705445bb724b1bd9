# A write of a key read all its open uploads

Found by a review of the [dates of overlapping uploads](bug-overlapping-uploads-get-wrong-dates.md). No release has it.

## Symptom

Each overwrite or delete decoded every open multipart upload of its key, and could rewrite each. A client that abandons uploads of one key
so delayed the whole shard's log without a bound.

## Cause

Every upload recorded the dates of the versions that were replaced while it was open.

## Fix

Only the 16 newest uploads of a key record them. A new upload clears the flag `IsTracked` of the one that it displaces. An upload without
that flag is dated as a slow single PUT is: after the key's current version, and the newest deleted version of its shard.

The same now holds for an upload from before cluster version 3. It had missed the earlier writes, and could get the date of a deleted version.

| Option | Why not |
|---|---|
| Limit the open uploads of a key | Abandoned uploads would block the key, and an upgraded cluster can have more. |
| Track the oldest uploads | Those are the abandoned ones. |
| A table of used seconds | One abandoned upload would retain a row for each overwrite. |

## Cost

CreateMultipartUpload reads up to 16 rows more. An untracked upload can be dated after a concurrent write, so that a sync tool misses an edit.

## Tests

`shard.TestOverwriteUpdatesABoundedNumberOfUploads` and `TestEveryUploadOfAKeyAvoidsTheSecondOfADeletedVersion` fail without the fix.
`TestAbandonedUploadsDoNotChangeTheDateOfANewUpload` checks which uploads are tracked.
