# An empty value counted as an absent one

Found by an independent test that replayed bug reports of other S3 stores. An empty `If-Match` overwrote or deleted, an empty `VersionId` in
DeleteObjects deleted the current object, and an empty copy range copied everything.

## Cause

The parsers used the empty string for "not given".

## Fix

`headerRules` refuses an empty value unless it has a meaning, and DeleteObjects tells an empty element from an absent one. The search for
the same mistake found more values that were dropped: an invalid date in a copy's condition, `x-amz-bucket-object-lock-enabled: yes`,
`fetch-owner=1`, and `versionid` in the wrong case. All are refused.

## Tests

`s3api.TestHeaderIsRefusedIfEmptyRepeatedOrOnAnotherOperation`, `TestMalformedValueIsNotTakenForAnAbsentOne`.
