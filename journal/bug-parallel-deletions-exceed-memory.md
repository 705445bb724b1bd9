# Concurrent DeleteObjects calls exceeded the memory limit

**Found by** an independent test of resource limits.

**Symptom.** 3,000 calls with 60 keys each took a node with `--memory 256MiB` to about 700 MiB.

**Cause.** Each of 1,024 admitted requests called up to 64 shards at a time, with no limit across requests. The same held for the
check of a recreated bucket's predecessors and for the refusal of an absent bucket.

**Fix.** All three share one parallel call per 128 KiB of the gateway's memory. A request that gets none calls one shard at a time.
A blocking semaphore would let one unavailable shard stop the deletions of all others.

**Cost.** At that limit, a request takes up to one commit's time per shard.

**Test.** `TestDeletionsShareALimitOfParallelProposals`.
