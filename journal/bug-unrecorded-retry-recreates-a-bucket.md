# A late attempt of an acknowledged CreateBucket recreated the bucket

**Found by** a review of the code, and confirmed in the simulation.

**Symptom.** The retry of a CreateBucket for an existing bucket got 200 while the control group had no majority. The bucket was deleted later.
The delayed first attempt then created it again.

**Cause.** Only the call's record in the control group stops a late attempt, and equal settings got 200 without one.

**Fix.** An attempt with a number above 1 gets 503 if the control group does not answer.

**Limit.** A proxy's replay cannot be told from its first copy, nor can a retry without an attempt number. To refuse those would refuse every CreateBucket
behind a proxy while the control group is down, and with it every upload of rclone, which [checks its bucket](bug-bucket-check-needs-a-random-shard.md) that way.
They still get 200, so a copy that is delayed past the outage and the deletion creates an empty bucket. A record in the shards could stop it, but each creation would then need a shard too. That was not built.

**Tests.** `s3api.TestRetriedCreateBucketSucceedsOnlyWithItsRecord` and `TestLateAttemptOfAnAcknowledgedCreateBucketCreatesNothing`.
