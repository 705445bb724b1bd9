# The retry of a committed write got NoSuchBucket from an existing bucket

Found by an independent test. It came from the [lookup in a deleted bucket's shards](bug-late-attempt-after-bucket-recreation.md). No release has it.

**Symptom.** A PUT committed, and its second attempt arrived while the bucket was deleted. The bucket was then created twice,
with other prefix depths. The third attempt got 404 for about half of the keys.

**Cause.** A retry that meets an absent bucket records `NoSuchBucket` in the shard of each depth that has no result yet. The lookup returned
whichever record arrived last. It also never asked the current shard, which has the success if the bucket has returned to its first depth.

**Fix.** Any other result precedes `NoSuchBucket`. If the former shards have only that, the gateway offers it to the current shard, which returns its own record if it has one.

**Test.** `TestRetryGetsItsSuccessAfterAnAttemptMetTheAbsentBucket`.
