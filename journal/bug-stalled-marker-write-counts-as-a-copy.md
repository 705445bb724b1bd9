# A stalled marker write counted as a copy

**Found by** code review.

**Symptom.** If the last write of the marker before a crash had stalled for over 100 ms, the restart needed both other voters.

**Cause.** The marker names the time before its write, which must be within 100 ms of the file's change time.

**Fix.** A write that took over 50 ms is repeated, at most twice. The start-up check is unchanged. A crash between the two writes still starts the full check.

**Test.** `TestMarkerIsOriginalAfterAStalledWrite`.
