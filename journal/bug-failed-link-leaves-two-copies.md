# One failed link leaves shards with two copies

Open. Two nodes cannot reach each other, and both reach all others. A shard that one of them leads and the other follows commits with its third voter, so clients see no error.
With six nodes and 48 shards, 5 to 7 shards stayed at two copies while the link was down, and `status` announced a rebuild that never started. They healed within seconds of its return.

Liveness has one state per node, so the follower is never replaced, and the balancing of leaders ignores unreachable followers. A leader on the third voter would reach both. No fix has been tried.

**Test.** `scenarios.TestKnownIssueFailedLinkLeavesAShardWithTwoCopies`.
