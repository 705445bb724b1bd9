# A late attempt of an acknowledged CreateBucket recreated the bucket

**Found by** a review of the code, and confirmed in the simulation.

**Symptom.** The retry of a CreateBucket for an existing bucket got 200 while the control group had no majority. The bucket was deleted later.
The delayed first attempt then created it again.

**Cause.** Only the call's record in the control group stops a late attempt, and equal settings got 200 without one.

**Fix.** Each possible retry gets 503 if the control group does not answer. The first fix covered only attempt numbers above 1, which left a proxy's replay
and a retry without a number.

**Cost.** A replay cannot be told from its first copy. So every CreateBucket behind a proxy that sets a request ID gets 503 while the control group is down,
unless its key cannot create the bucket. rclone [checks its bucket](bug-bucket-check-needs-a-random-shard.md) that way. With that header and two control voters
down, `rclone copyto` failed, while `rclone copy` of a directory and `copyto --s3-no-check-bucket` succeeded. Without the header, all three succeeded.

| Option | Verdict |
|---|---|
| Record the call in the shards | Each creation would need a shard too. |
| Answer 409 BucketAlreadyOwnedByYou, which rclone accepts | The late attempt would then give a refused call an effect. |
| Record it once the control group returns | A crash of the gateway loses it. |
| Refuse a creation that was signed before the deletion | A client with a slow clock could not recreate its bucket. |

**Tests.** `s3api.TestRetriedCreateBucketSucceedsOnlyWithItsRecord`, `TestLateAttemptOfAnAcknowledgedCreateBucketCreatesNothing` and `TestLateCopyOfAnAcknowledgedCreateBucketCreatesNothing`.
