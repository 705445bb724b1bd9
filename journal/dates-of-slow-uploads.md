# Every version is dated at the start of its upload

## Problem

A sync tool uploads a file again only if it is newer than its object, so `Last-Modified` must not follow the start of the upload. Date conditions take that date
as the version's identity, so it must not repeat. [Version 3](bug-overlapping-uploads-get-wrong-dates.md) chose the first second that was provably unused.
A single PUT has no row while it is open, so it avoided every second up to the newest deleted version of its whole shard. Any temporary file of another user made it late.

## Options

| Option | Result |
|---|---|
| As AWS: always the start, and trust it | A cache that holds another version of that second gets 304, and `If-Range` splices two versions. |
| The start, marked weak if the shard's newest deletion is later | No new table. But a weak date gets 412 for `If-Unmodified-Since` with its own value, for ever. By arithmetic, one deletion of a new object per shard in 20 s makes nearly every long video weak. |
| A tombstone for each deleted key | Exact, but needs its own collection. |
| **The start, marked weak by a fixed table of 4,096 slots** | Chosen. |

A slot has the hash and time of its last deleted key, and one time for all others. A false mark needs two other deletions in the same slot during the upload:
about 0.1% for an upload of an hour at the rate above. Only versions under a week old are recorded, so lifecycle expiry usually writes nothing. An older upload uses the shard's time.

A write in the very second of the start is common, as in a script that overwrites its own object. The new version then takes the next second and stays strong.

Version 4 no longer records dates in the 16 newest uploads of a key, which saves a seek in each overwrite and delete. That code stays only for entries of version 3.

A PUT's start is its commit minus a duration from the gateway. At first that ended with the body, so a PUT that then waited 6 s for a quorum was dated 6 s late.
Each attempt to propose now measures it again (`scenarios.TestPutThatWaitsForItsShardIsDatedAtItsStart`). It [starts at the request's arrival](bug-wait-before-the-body-postdates-a-put.md). A wait inside the last attempt still makes the date later.

## Cost and limits

- A multipart upload that another write of its key overlaps now has a weak date. Version 3 often found it a strong one.
- Deletions from before version 4 are not in the table. An upload that spans the rise can repeat the second of one, as two fast writes in one second always can.

## Tests

`shard.TestVersionIsDatedAtItsStartAndNoStrongDateRepeats`, `TestDeletionsOfOtherKeysLeaveADateEarlyAndStrong`,
`TestDeletionIsRememberedAfterItsSlotIsReusedAndBeyondTheRecordedAge` and `scenarios.TestOverlappedSlowPutIsDatedAtItsStartAndMatchesNoOlderDate`.
