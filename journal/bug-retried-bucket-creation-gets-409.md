# The retry of a successful CreateBucket got 409

A review of the code found it. The bucket's ACL had changed since the first attempt, and the control group was unavailable.

## Cause

A failed or omitted request for the call's record was ignored, so that clients can check a bucket without the control group. The settings alone then decided.

## Fix

A possible retry that finds other settings gets 503 unless the control group has answered. So does a request that loses a race and cannot read the winner's settings.
Equal settings still get 200. Cluster version 1 has no records, and keeps the 409.

## Test

`s3api.TestRetriedCreateBucketGetsNoConflictWithoutItsRecord`.
