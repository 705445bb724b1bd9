# A large DeleteObjects never fits on a small full volume

**Found by** an independent test of [the limit on deletes](bug-bulk-deletes-exhaust-full-volumes.md). It is open. Before that limit, the same requests ended two nodes.

**Symptom.** Keys of 900 bytes filled three volumes of 64 MiB in a cluster with one shard. A DeleteObjects of 1,000 keys got 503 at each of 559 attempts on the idle cluster.
Requests of 100 keys succeeded.

**Cause.** A leader admits a delete if twelve times its key bytes fit above the space for a restart. That is 10.8 MB here, and the whole ballast has at most 8 MiB.

| Option, none of them tried | Why not |
|---|---|
| Split a shard's keys into several commands | A shard records one result for each call, so the parts would need identities of their own to take effect once. |
| Lower the factor with fewer than three shards | Thinner margins have ended nodes, which then could not restart. A smaller ballast would still refuse the request. |

**Mitigation.** The error and the manual say that a request with fewer keys may fit.

**Test.** `large_delete_never_fits.py` is expected to fail.
