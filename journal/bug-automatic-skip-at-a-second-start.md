# A restored node skipped the absent voter at its second start

**Found by** comparing the conditions of [`skip-absent-after`](skip-absent-after.md) with the states in which a replica can wait. The setting is off by default.

B stops cleanly and its disk is copied. C fails. B starts and commits a write with A. A fails, and B is restored in place. Its first start is refused, because other nodes have later beacons.
But that start sends beacons too, and they matched the disk at the second start. B skipped A, and answered `NoSuchKey`. The age of the image did not matter.

The rule against this excluded a replica that was in a full check before the start. A replica with a token waits for its confirmation instead, and stores no check.
Now a token beside a nonzero lineage, which means a start that was never confirmed, excludes the replica too. `scenarios.TestSkipAbsentAfterRefusesARestoredTokenAtEachStart` lost the write before.
