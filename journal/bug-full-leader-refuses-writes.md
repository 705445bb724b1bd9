# A full leader refused writes although both followers had space

**Found by** code review.

**Symptom.** When a leader's metadata volume became critical at once, concurrent writes got a final 507 until its leadership had moved.

**Cause.** The leader must not append them, and gave the answer that is meant for a shard without space.

**Fix.** If a quorum has normal space, it answers that it does not lead, and the gateway retries.

**Cost.** If no such follower is caught up, a write waits and can end with 503. A critical leader whose followers are low still refuses delete markers with 507.

**Test.** `TestLeaderWhoseMetadataVolumeFillsFailsNoConcurrentWrite`.
