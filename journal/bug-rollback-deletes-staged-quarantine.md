# A return to 1d27b62 deleted the quarantine files of an interrupted salvage

**Found by** an independent test of [the fix that staged those files](bug-interrupted-salvage-keeps-quarantine-files.md). No release had the bug.

**Symptom.** A node was killed late in a salvage, and started on 1d27b62. With both other nodes lost, 261 to 1,013 of 1,500 keys were gone, in three of three runs.

**Cause.** The files stayed in `metadata.salvaging` until after the rename of the source. That release installs the new database and deletes that directory.

**Fix.** The files move to `quarantine/` before that rename, and the source first gets their names in `metadata/quarantine-names`. Each start deletes the
files that `metadata` names. So the one rename commits the files and the database together, on both releases. In three runs of the same case the file
stayed, and the recovery returned 1,500, 1,500 and 1,437 keys. Each run damages three blocks, whose rows no salvage can read.

| Option | Why not |
|---|---|
| Stage the files under a name that 1d27b62 keeps | A recovery on that release would not find them. |
| Complete a finished salvage whose source is still in place | f128536 may have written to the source since. |

**Cost and limits.** One sync for each quarantined replica. If 1d27b62 repeats a salvage that was killed between the move and the rename, the replica is saved twice.

A kill just after the rename left all hard links of a linked salvage in `metadata.suspect-*`, as those runs showed. The new database now names its source and the damaged tables in
the file `linked-source`, and each start finishes the deletion. In the source, that list could outlast a discarded salvage and later empty an intact directory.

**Test.** `TestReturnToThePreviousReleaseKeepsTheQuarantineFileOfAnInterruptedSalvage`.
