# CreateBucket behind a proxy got 503 during a control election

**Found by** an independent test of the [fix for a proxy's replay](bug-unrecorded-retry-recreates-a-bucket.md). With the control leader paused, CreateBucket of an existing bucket got 503 after 1 s. No release had it.

**Cause.** The handler refused a possible retry once the optional synchronization of the map had failed. Its timeout is shorter than an election.

**Options.** Commit without a synchronized map, or wait as long as other requests that need the control group. Only the wait checks the access key again.

**Fix.** A possible retry synchronizes again, for up to 5 s.

**Cost.** While the control group has no majority, its 503 takes 6 s instead of 1 s.

**Test.** `TestCreateBucketBehindAProxyWaitsForAControlElection` in `test/scenarios`.
