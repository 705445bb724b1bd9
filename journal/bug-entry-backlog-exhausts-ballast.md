# The entries that blocked the log used up a follower's ballast

**Found by** an independent test of [the fix that accepts them together](bug-blocking-entries-are-accepted-singly.md). No release had the bug.

**Symptom.** With a hung peer, 500 to 1,000 concurrent PUTs ended a follower whose 64 MiB volume was full, in four of four runs. It could not restart, and reads got 503.

**Cause.** The follower accepted those entries regardless of its space. Raft allows 16 MiB of them for each shard, and the ballast had 8.

**Fix.** It accepts them only while its usable space, less four times the entries of the last 1 to 2 s, is at least a quarter of a full ballast.
In three runs with 500 or 1,000 PUTs the node kept running with 1 MiB of ballast and reads got 200. Two of them went on to restart it twice. A burst of 60 PUTs still succeeded.

| Option | Why not |
|---|---|
| Below that limit, accept one entry in each 2 s | It only delays the exit. |

**Cost.** If the backlog does not fit, that shard's writes and deletes get 503 until another voter takes the entries or space is freed. So do its reads after a change of the leader.

**Test.** `TestEntriesThatBlockTheLogLeaveAFollowerSpaceForARestart`.
