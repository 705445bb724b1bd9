# The console drew a backlog of zero across a time without data

A hidden tab, or one whose node does not answer, takes no samples. The plots joined the samples on both sides, so a whole rebuild could appear as a flat zero.
The rates after the gap were its mean, drawn as if they were current, and latency was joined across seconds without commits.

A sample that follows a gap longer than the page's own limit for stale data now starts a new line and has no rates. So does one that follows a sample without that value.

**Test.** `operations.TestConsolePlotsNothingAcrossATimeWithoutData` reads the canvas in a browser.
