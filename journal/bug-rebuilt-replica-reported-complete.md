# An empty replica was reported as complete

**Found by** an independent test with two clusters of real processes.

**Symptom.** The second site lost all data and was set up again, with `replication add` or with `cluster import`. `replication wait` then exited with 0,
and the replica showed a lag of 1 s, with 0 of 20 versions. A bucket that was created again at another store had the same cause.

**Cause.** The source compared all versions only for a new replication, or when the destination named another recovery. A repeated `replication add` keeps its queues,
and a new cluster has had no recovery.

**Fix.** The destination names its incarnation: a hash of its cluster, bucket, approval and latest recovery. At another store it is the version of `.kavrel-replica`.
The complete time holds for one incarnation, and the source adopts a new one only after every shard has started a required scan.

In that step the source also raises its term above the replica's. A replica that had been promoted for a test and approved again kept its own writes
as the current versions, because they had the higher term.

A lost shard forgot the term until its leader subscribed it again, or for good in a bucket without a subscription. Its next versions then sorted below
those at the other site. Each write now carries the term.

| Option | Verdict |
|---|---|
| A scan at each `replication add` | It misses `approve` and `cluster import`, which need no command at the source. Each repeated PutBucketReplication would scan. |
| Only the approval number | An export keeps it. |

**Cost.** A new replication restarts its first scan once, and each of its writes has three more bytes. A failover with its failback uses four terms of 2,048.

**Tests.** `TestRebuiltSecondSiteIsFilledBeforeItIsComplete`, `TestRecreatedBucketAtMinIOIsFilledAgain`, `TestNewApprovalRefillsTheReplicaAndOutranksItsOwnWrites`
and `TestFirstWriteToALostShardSortsAboveTheVersionsOfItsTerm`.
