# An empty segment was never removed

**Symptom.** `TestRandomOperationsMatchModel` left one segment file after all bodies were deleted: once in CI, and in 2 of 2,650 runs of its seed 3. Five further waits did not remove it. No body was affected.

**Cause.** A transaction commits its batch, and then changes the segments' rows in memory. A round of reclamation between the two saw the last body's garbage row beside a row that was not yet empty.
It punched the hole and deleted the garbage row. Only garbage brings a sealed segment to reclamation, so the file stayed until the next start.

**Fix.** After listing its garbage, a round passes through the transaction lock, so every listed row's transaction has ended. The cause was found by reading; a test that pauses between the two steps leaves the file without the fix.

Removing empty segments in the periodic check would also work, but is a second path for the same decision.
