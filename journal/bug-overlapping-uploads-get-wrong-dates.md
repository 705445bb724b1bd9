# Overlapping uploads got a date that was too late, or that of another version

Found by an independent test of the clients, after the [first fix](bug-sync-misses-edit-during-upload.md).

- A slow `aws s3 sync` overwrote the result of a later one and was dated after it, so no further sync uploaded the edited file.
  An edit during a slow single PUT was missed too.
- Two uploads started in one second. The first completed and was deleted, and the second got its date: 304, and a conditional DELETE of the wrong object.

## Cause

A multipart version was dated after the version that it replaced. That is more than date conditions need, and ignores versions that are gone.
A single PUT was dated at its commit.

## Fix

A version gets the first second, from the start of its upload, that no other version of the key can have had.

| Reader | Uses |
|---|---|
| Sync tools | That date, which is as early as possible |
| Date conditions | That date as the version's identity; any other date is compared with the commit |
| Lifecycle, retention | The commit |

An upload's row has a bit for each of its first 64 seconds. A version that is replaced or removed sets its bit in the [newest open uploads](bug-write-scans-every-open-upload.md) of its key,
which costs each overwrite and delete one more seek. If no second before the commit is free, the date is the commit, and as with any two writes
in one second only the ETag tells them apart.

A single PUT whose body takes a second or more reports that duration. It has no row while it is open, so it must avoid every second up to the
commit of the key's current version, and of the newest deleted version in its shard. If one of those was written during the PUT, an edit before that write
is still missed. A row for each PUT would cost a second commit. The time that a proxy spends buffering a body is not seen either.

## Tests

`shard.TestMultipartVersionKeepsItsDateOverALaterWrite`, `TestMultipartVersionIsIdentifiedByNoDateOfAnotherVersion`,
`TestSlowPutIsDatedAtItsStartButAfterEveryEarlierVersion`, `scenarios.TestSlowPutIsDatedAtItsStart`.
