# Followers with critical metadata volumes blocked the log

**Found by** an independent test of the operator's tools.

**Symptom.** With a majority of volumes critical, every delete got 503 after the scrub's next comparison, while `status` said that deletes continue.
Moves to added nodes stalled after their first snapshot, whose check proposes a checkpoint too.

**Cause.** A checkpoint has no payload. The filter for entries that add data could not decode it, and refused whatever it could not decode.

**Fix.** A checkpoint bypasses the filter, which now refuses only what is known to add data. Empty entries and membership changes already bypassed it.
The leader refuses the same commands as the followers, but one can be in flight when a majority becomes critical. It blocked the log in the same way.
So a follower accepts an entry that has stayed uncommitted for 2 s of refusals.

**Cost.** A critical follower can store the entries that were in flight. It [keeps a quarter of its ballast](bug-entry-backlog-exhausts-ballast.md).

**Tests.** `TestDeletesContinueAfterAComparisonOfReplicasOnCriticalVolumes`, `multiraft.TestRefusingFollowersDoNotBlockTheLog`.
