# A PUT lost `public-read` in a recreated bucket

**Found by** an independent test of bucket recreation.

**Symptom.** A `public-read` PUT was open while its public bucket was deleted and created again as private. It got 200, and the object was private.

**Cause.** In a public bucket, the command [omits that ACL](bug-accepted-acl-and-checksum.md). The gateway
[moved it to the new bucket](bug-stale-gateway-fails-recreated-bucket.md) without comparing the buckets' access settings.

**Fix.** A write does not move if only the deleted bucket made its key public. It gets 503 without an effect, and its retry is authorized under the new bucket.

**Cost.** A write without an ACL gets that 503 too, because the commands are equal.

**Test.** `TestOpenPublicReadPutIsRefusedByABucketRecreatedAsPrivate`.
