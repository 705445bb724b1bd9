# The control group served a state that was known to differ

**Found by** a review of the known issues. [The fix for shards](bug-snapshot-spreads-a-wrong-state.md) had exempted the control group, because every remedy needs it.

**Symptom.** With three different states, `status` reported the mismatch while the leader listed buckets and keys, created and revoked them, and `cluster export` called its map current.

**Cause.** Only the handlers of a shard asked whether their replica has a mismatch.

**Fix.** The remedies need only nodes and placements. A leader with a mismatch now refuses each command for a bucket, key, webhook or remote, and each linearizable read that does not say that it uses only those two.
For such calls the group behaves as if it had no majority, which every caller already handles. With a deciding majority, the leadership moves within the 10 s for which a call is retried.

| Option | Verdict |
|---|---|
| Refuse everything | No wiped node could join, so no replica could be rebuilt. |
| Also refuse object requests, which use each node's own copy of the map | One foreign row on two voters would stop the whole cluster. The copies took each change when it was committed. |
| Still accept `key revoke` | Its success would be right, but its "no such key" need not be. Not built. |

**Cost.** Until an operator decides such a mismatch, no bucket or key changes, and events and replication wait wherever they read the map anew. Below cluster version 5 only the commands are refused.

**Limit.** A node's copy of the map has no digest. It keeps a wrong record that it took from a wrong replica, as a node does that joins during the mismatch, until that record changes.

**Test.** `TestControlGroupAnswersNoBucketCallUntilItsMismatchIsDecided`.
