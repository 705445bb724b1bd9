# One wrong clock dated a bucket

Found by an independent test of the core. A bucket that was created through a node a year behind was listed as a year old. Access keys had the same fault.

**Cause.** The node that took the request set the date from its own clock.

**Fix.** The control leader replaces it with the voters' time before it proposes. The entry's format is unchanged, so this holds at any cluster version.
The request's own corrected time would have covered only S3, and not `kavrel bucket create` or `key create`.

**Cost.** One reading of the voters' clocks for each new bucket or key. If only two answer, the later one counts.

**Test.** `TestWrongClockDatesNoBucketAndNoKey`.
