# A failback published objects that the promoted site had overwritten

**Found by** an independent review of [the paused queue](bug-failback-publishes-deleted-version.md), which had introduced the bug, with two clusters of real processes.

**Symptom.** The promoted site overwrote objects and set a public policy. With one of its nodes paused during `replication add`, the first site served the old content of 20 of 20 polled keys without a signature, in 4 of 4 runs.

**Cause.** The failback takes the ID of the paused queue. Between the commit of the map and a shard's `SyncBucket`, that queue has no scan and may have no event, so it counted as complete, and the coordinator sent the grants.
Before, a shard had no queue with that ID in this window, which counted as unknown.

**Fix.** `Survey.ListReplicationQueues` treats a paused queue as absent. It has no cost.

| Reader of a queue | With a paused one |
|---|---|
| Grants, the complete time, `wait`, the status and the metrics | All had the bug, and all read through that function. |
| `x-amz-replication-status` | It selects the queue by the shard's `ReplicationID`, which is zero while the queue is paused. |
| Workers and the erasure's remnants | They already test `IsPaused`. |
| A requested scan | The end of the pause restarts it as a required one. |

**Test.** `feed.TestPausedQueueHasNoProgress`.
