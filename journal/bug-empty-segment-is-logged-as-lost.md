# A drained node warned of lost bodies

**Found by** an independent test, in the log of a drained node.

**Symptom.** "dropped the bodies of lost segments", although no body was lost. A kill just after a drain had removed the last segment file showed it in two of two runs,
and a clean stop did not.

**Cause.** An empty segment is unlinked before its row is deleted, and that deletion is synced up to 2 s later. The next start finds a row without a file.

**Fix.** The warning counts only segments with indexed or quarantined bodies. A sync after the deletion would only shorten the window. There is no cost.

**Test.** `chunkstore.TestOnlyAnAbsentSegmentWithBodiesIsLoggedAsLost`.
