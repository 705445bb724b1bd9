# A new voter could not confirm one that had crashed before the move

**Found by** an independent test. Release 1d27b62 has it too.

**Symptom.** B crashed as a drain began to replace C with D. Later A failed, and B started without a reboot. B, C and D ran, but answered 503 until A returned.

**Cause.** B needs a majority of the newest membership to have recorded its lineage. D had become a voter without ever reaching B.

**Fix.** From cluster version 3, a drain or rebalance promotes a learner only once it has recorded the lineage of each remaining voter that is not lost.

**Cost.** One more call per promotion. While B is down, C stays a voter. The move ends no later, since its end needs B anyway.

**Tests.** `TestVoterThatCrashedAsADrainStartedNeedsOnlyAMajority` and `replica.TestDrainWaitsForTheLineageOfEachRemainingVoterThatIsNotLost`.

## Urgent moves

A rebuild, a move off a full volume or out of a shared zone, and an added voter do not wait, because they restore redundancy. Nor does any move wait for a lost voter. So D could still not confirm B.

**A rejected idea, and its gap.** A record that D inherits from A seemed to help only while C runs. B also needs a majority of its own, older membership, because a later lineage may have been recorded only there,
and that membership has lost C and then A. But the inherited record is A's own word, so D can stand for A in it.

**Fix.** From version 5, a voter that cannot reach another, and has no record of it, asks a third one for its record. That one must have applied the same membership, which must not be joint.
A full check that A answered before is in the record. One that A answers later learns of D, and must replace D's record. D names A as the source, and B counts D for A in its own membership only.

`startupmodel.TestInheritedRecordConfirmsNoReplacedLineage` confirms a replaced lineage if the source need not have applied the move, or if an inherited record may replace D's own.

**Limit.** Only a start with its marker gains, since D holds no token of B. A record is handed on once, so B waits if two moves have replaced both of its peers.

**Tests.** `multiraft.TestNewVoterConfirmsOneThatWasDownWhenItJoined` and `multiraft.TestNewVoterInheritsTheRecordThatExposesAnOldMarker`.
