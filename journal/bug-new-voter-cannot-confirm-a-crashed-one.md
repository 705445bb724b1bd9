# A new voter could not confirm one that had crashed before the move

**Found by** an independent test. Release 1d27b62 has it too.

**Symptom.** B crashed as a drain began to replace C with D. Later A failed, and B started without a reboot. B, C and D ran, but answered 503 until A returned.

**Cause.** B needs a majority of the newest membership to have recorded its lineage. D had become a voter without ever reaching B.

**Fix.** From cluster version 3, a drain or rebalance promotes a learner only once it has recorded the lineage of each remaining voter that is not lost.
The start-up check is unchanged. To hand records from voter to voter would change it, and `test/startupmodel` has no membership changes to test that with.

**Cost.** One more call per promotion. While B is down, C stays a voter. The move ends no later, since its end needs B anyway.

**Limit.** A rebuild, a move off a full volume or out of a shared zone, and an added voter do not wait, because they restore redundancy. Nor does any move wait for a lost voter.
Such a new voter still cannot confirm a replica that has been down since before it joined.

**Tests.** `TestVoterThatCrashedAsADrainStartedNeedsOnlyAMajority` and `replica.TestDrainWaitsForTheLineageOfEachRemainingVoterThatIsNotLost`.

**Not adopted.** Counting the new voter without a record, or with one that it inherits from the leader, helps only while the outgoing voter runs. B also needs a majority of its own, older membership,
because a later lineage may have been recorded only there. After an urgent move, that membership has lost C and then A.
