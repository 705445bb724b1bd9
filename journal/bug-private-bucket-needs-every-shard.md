# Making a bucket private gets 503 while a shard is unavailable

Open, and narrower than the manual said. **Found by** a comparison of the manual with the promises.

**Symptom.** With two voters of one shard down, PutBucketAcl got 503, and the manual said that the bucket could not be made private.

**What happens.** The control group has committed the change by then. In a scenario with seven nodes, every running node answered 403 to anonymous reads at once, and the delivery ended by itself when the shard returned.
The 503 and the manual now say that.

**Why it is no 200.** A 200 promises that no node serves the bucket publicly. The two absent voters may only be cut off. They are then a majority of their shard and have gateways with the old map, so they still serve its objects.
Only a lease would stop them, which trusts clocks, and ends all reads while the control group is down.

**Tests.** `TestBucketBecomesPrivateOnRunningNodesWhileAShardIsUnavailable`, and `TestKnownIssueMakingABucketPrivateNeedsEveryShard`, which is expected to fail.
