# A refused call took effect in an imported bucket

A review of the code found it. After attempt 2 of a PUT got `NoSuchBucket`, `cluster import` restored the bucket, and attempt 1 stored its object.

## Cause

A bucket from before cluster version 3 stayed routed by its ID, even by a new one. Refusals are recorded in the shards that its name selects.

## Fix

An imported bucket that gets a new ID is routed like a created one: by name from cluster version 3 on. One that has objects keeps its ID and its routing.

## Test

`TestLateAttemptChangesNothingInAnImportedBucket`.
