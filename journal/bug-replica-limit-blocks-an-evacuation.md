# A replica limit blocked the evacuation of a critical volume

**Found by** a review of the planner, and confirmed by a unit test.

**Symptom.** Replicas stayed on a critical metadata volume for up to 24 hours if the volume of their only target had been full earlier, however briefly.

**Cause.** The [replica limit](bug-small-metadata-volume-causes-endless-moves.md) applied to evacuations too, so that no replica alternates between two small volumes.

**Fix.** An evacuation without another target ignores the limit once that node's volume has had space for a minute. Each time that it becomes full again, the delay grows fourfold.

**Cost.** Two volumes that are both too small exchange replicas at those intervals. The sequence starts again when the limits expire.

**Test.** `placement.TestReplicaLimitDelaysAnEvacuationToTheOnlyTargetByABackoff`.
