# A restarted follower joined its quorums up to 500 ms late

**Found by** a [trace of two quick restarts](catch-up-and-bad-source.md).

**Symptom.** A follower had restarted and passed `/readyz`. If the other follower failed then, commits waited for up to 500 ms.

**Cause.** The leader had paused its appends to the follower, and only the answer to a heartbeat resumes them. The next one came with the leader's tick.

**Fix.** A leader sends a heartbeat to a member whose probe has a lineage, as the probes of a start-up check do. It is the message that a tick sends, so the check sees nothing new:
a replica keeps the latest one until its check ends.

**Cost.** One heartbeat for each such probe.

**Test.** `multiraft.TestRestartedFollowerJoinsTheQuorumBeforeTheNextTick` failed in 40 of 50 runs, and now passes 200 of 200.
