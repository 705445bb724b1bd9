# A read-only key got 403 for CreateBucket of an existing bucket

Found by an independent test of the clients. The manual requires only the bucket in scope.

## Cause

The route required the right to write, although the handler checks that itself before it creates anything.

## Fix

The route requires what HeadBucket does.

## Tests

`s3api.TestReadOnlyKeyCanRepeatCreateBucketButCreatesNone`.
