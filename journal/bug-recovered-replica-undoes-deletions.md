# Deleted versions returned at a recovered replica without a gap

**Found by** an independent test of the operator's tools.

**Symptom.** The second site was recovered from a survivor that had missed ten replicated deletions. It served all ten versions again, while `replication wait` exited with 0 and no status had a warning.

**Cause.** A new incarnation of the destination starts a scan, which covers only the versions that the source still has.

**Fix.** The replica names its latest recovery. When that changes, each queue reports the gap `destination-recovery`: `status` warns, and `wait` fails until `verify` has listed the extra versions or `resync` has run.
It is a flag of its own, so that a later gap of another kind does not hide it.

| Option | Verdict |
|---|---|
| Delete the replica's extra versions | One may be the last copy of a version that the source has lost (I13). |
| The source keeps its delivered deletions | A survivor can be arbitrarily old, and the names would delay every erasure. |
| A gap for each new incarnation | A rebuilt or newly approved replica has lost no deletion, and its `wait` would fail. |

**Cost.** Each recovery of the second site asks for one `verify`. The versions stay there, as after a full queue.

**Test.** `TestRecoveryOfTheDestinationIsAGapUntilAComparison`.
