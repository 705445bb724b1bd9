# PutObjectAcl with a `bucket-owner-*` ACL hid an object

Found by an independent test of the clients. PutObject with the same ACL left it public.

## Cause

PutObjectAcl took every canned ACL but `public-read` for `private`.

## Fix

These two ACLs leave an object following its bucket. They name no public reader, so a private object stays private, and one that is
public by its own ACL becomes private, as before.

## Tests

`s3api.TestBucketOwnerACLOnlyEndsAnObjectsOwnPublicAccess`.
