# An interrupted salvage kept its quarantine files

**Found by** an independent test of [the salvage by hard links](bug-salvage-needs-space.md). The release 1d27b62 has the cause too.

**Symptom.** A node was killed during a salvage for which it had space. Every later start exited for lack of space.

**Cause.** The start discarded the unfinished database but not the quarantine files of that attempt, so the next attempt saved each replica again.

**Fix.** The database is built in `metadata.salvaging/metadata`, and so its files go to `metadata.salvaging/quarantine`. They are discarded with it while
the source is in place. They move to `quarantine/` [just before its rename](bug-rollback-deletes-staged-quarantine.md).

**Cost and limits.** `quarantine/` must be on the file system of the data directory. A kill just after the source's rename can leave its hard links
in `metadata.suspect-*`. They keep their space until the operator deletes that directory, as after a salvage by copy.

**Test.** `TestSalvageWritesOneQuarantineFileAfterAPowerLossAtAnySync`.
