# A late copy of a POST form took effect after its replay got NoSuchBucket

An independent test of retries created the bucket between two copies of a form with one proxy request ID. The second replaced a newer object.

## Cause

`NoSuchBucket` was recorded as a call's result only for a request with an access key, and a form has none until its fields are read.

## Fix

The form's handler runs for an absent bucket too. It verifies the signature before the refusal is recorded. Such a form is read to its end before it gets 404.

## Test

`TestReplayOfAFormKeepsItsResultAcrossBucketCreationAndDeletion`.
