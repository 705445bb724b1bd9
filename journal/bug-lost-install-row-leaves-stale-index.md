# A quarantine file had a stale applied index

**Found by** code review.

**Symptom.** A node crashed right after it ingested a snapshot, and then lost the table with the install row. Its quarantine file had the snapshot's state
with the earlier applied index, so a recovery from that file could replay old entries on newer rows.

**Cause.** The other Raft rows were readable, and nothing else recorded the installation.

**Fix.** From cluster version 3, the sync before the ingestion includes a row with the snapshot's index. If that is beyond the applied index and the install
row is unreadable, the file's applied index counts as unknown, and no entry is replayed.

**Rejected.** An unreadable install row alone is no evidence. Its table can outlive the installation, and the file would then drop committed entries that it had not applied.

**Test.** `TestQuarantineFileHasNoStaleAppliedIndexAfterTheLossOfTheInstallRow`.
