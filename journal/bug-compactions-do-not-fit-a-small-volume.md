# A small full metadata volume stayed critical after deletions, or its node exited

**Found by** an independent test of [the follower that catches up by a snapshot](bug-full-follower-never-reaches-deletions.md), and by a scenario that failed in most runs.

**Symptom.** On 64 MiB, a follower stayed critical after every object was deleted, and up to 8 of 12 shards did not heal. A restart of such a node
could exit with `no ballast`, although no other program used the volume.

| Cause | Fix |
|---|---|
| With Pebble's base level of 64 MiB, one compaction rewrote most of a small database. It did not fit, so deleted rows stayed. | Under 4 GiB, the base level has 1/64 of the volume and a table 1/1024. The largest compaction of 40 MiB of rows fell from 20 MiB to about 1 MiB. |
| Restarts used up the last quarter of the ballast. A compaction then took all free space, and a log write in that moment ended the process. | Such a write makes running compactions and snapshots fail, and waits up to 2 s for their space. |
| A snapshot without space kept its partial file during its delay of 2 s. | The delay precedes the next snapshot instead. |
| The critical level ended at three quarters of the ballast. A follower there took a snapshot that did not fit, and so changed its level every few seconds. | The level ends at a full ballast. |
| The partial file had also kept the level critical. Without it, a follower that could not catch up reported a normal level, and writes got 503 instead of 507. | A snapshot that does not fit keeps the level critical for 30 s, or until its written part fits beside a full ballast. |
| In the simulation alone, the hard link of an ingested snapshot counted twice, which ended the node. | The simulated volume identifies a file by its node instead of its name and size. |

**Cost.** A volume under 4 GiB has more levels and up to about 1,000 tables, and so more compaction work, which was not measured. A node needs a third more
space to leave the critical level. An exit for lack of space can come 2 s later. Large tables of an earlier build shrink only when they are compacted.

**Tests.** `metastore.TestCompactionsOfASmallVolumeFitInItsBallast`, `TestFollowerWithACriticalMetadataVolumeCatchesUpAfterDeletions`, and in `freespace`
`TestWriteWithoutBallastWaitsForTheSpaceOfACompaction`, `TestFailedSnapshotReleasesItsFileWithoutDelay`,
`TestSnapshotThatDoesNotFitKeepsTheLevelCritical` and `TestLevelsOfASmallVolumeLeaveSpaceForFlushes`.
