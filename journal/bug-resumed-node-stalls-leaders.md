# A resumed node stalled its leaders

Found by the [rebuild measurements](rebuild-matrix.md): `overflow` and `bad-source` had p99 ratios of 2.8 to 63, with leaders stalled for up to 600 ms.

**Cause.** Neither the garbage collector nor a lock in Pebble, as [guessed](failover.md). Raft repeats its probe of a lagging follower for each heartbeat
response, with up to 256 KiB of entries that the group's goroutine reads and decodes. A resumed node answers many heartbeats before its first append is synced.
Counters in a patched build showed about 210,000 entries sent within 500 ms, for 42,000 missing ones. Backfill then started at full speed.

**Fix.** The append that answers a heartbeat response has one entry. The follower's acknowledgement releases the rest, once.
Dropping such responses was rejected, because they also confirm reads. Backfill [starts slowly](bug-rebuild-exceeds-latency-bound.md), and that entry has the runs.
Sending the log once still occupied the leaders' groups for up to 19 ms after a pause of 20 s at 2,000 PUT/s.

**Test.** `multiraft.TestHeartbeatResponsesDoNotResendTheLogToALaggingFollower`.
