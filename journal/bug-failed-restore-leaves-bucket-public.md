# A failed restore left the bucket public and could not be repeated

Found by an independent test of the operator's tools, which killed the endpoint's node between the last two requests.

## Cause

`restore-attributes` set the policy and the ACL in two requests, and refused any bucket that was public.

## Fix

Either order publishes something before the second request, so PutBucketAcl with `?x-kavrel-policy` sets both in one change. An earlier
release refuses that request, because it has both `x-amz-acl` and a body.

No client can know whether a request without a response took effect, so the error then says that the bucket may be public. All objects are
restored by then. On a bucket with the saved access, a repetition only checks. It writes nothing, since it would hide uploads made after the restore.

## Test

`clients.TestInterruptedRestoreStaysPrivateAndCanBeRepeated` drops the connection at each write in turn.
