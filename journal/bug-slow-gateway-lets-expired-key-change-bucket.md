# A slow gateway let an expired key finish a bucket call

Found by an independent test.

## Symptom

On a gateway that was an hour behind, a `PutBucketPolicy` whose body ended 7 s after its key's expiry made the bucket public.

## Cause

The check at a request's arrival used the [corrected time](bug-slow-gateway-accepts-expired-signature.md), but the check before a bucket's change used the node's own clock.

## Fix

Both use the corrected time. The only other check of an S3 key's expiry is the shard leader's, by the shard's time.

## Test

`TestKeyThatExpiresDuringABucketCallIsRefusedByASlowGateway`.
