# `pause-rebalance` kept a voter on a critical metadata volume

**Found by** a review of the planner, and confirmed by a unit test.

**Symptom.** With the rebalance paused, a group whose move was being reverted kept a voter that refuses log entries.

**Cause.** The planner skipped every replacement in a reverted move during the pause, although the manual exempts a critical volume.

**Fix.** The pause does not apply to a voter whose volume is critical.

**Test.** `TestPauseKeepsAVoterOfARevertedMoveUnlessItsVolumeIsCritical`.
