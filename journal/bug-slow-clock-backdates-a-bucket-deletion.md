# A slow clock let a late attempt take effect in a recreated bucket

Found by an independent test, in the [lookup in a deleted bucket's shards](bug-late-attempt-after-bucket-recreation.md).

**Symptom.** The control leader, two hours slow, served a DeleteBucket. The bucket was created again with another prefix depth.
Late attempts of earlier PUTs then replaced 7 of 8 newer objects.

**Cause.** A deletion's time was the later of the gateway's and the leader's clock, here one clock. Every attempt seemed to be
signed over an hour after it, so none asked its key's former shard.

**Fix.** The node that finishes a deletion uses the time by which it checks signatures, which a majority of the sampled clocks has reached.
Asking the former shards for ever would need no clock, but would double the commits of the new bucket.

**Cost.** A deletion stays unfinished, and its empty bucket sealed, while no other node confirms the clock of the node that resumes it.

**Test.** `TestLateAttemptChangesNothingAfterADeletionWithASlowClock`.
