# A drain called a former voter with the last copies safe to remove

**Found by** an independent test of [the fix for a former voter's last copies](bug-former-voter-deletes-last-copies.md).

**Symptom.** While the voters fetched their lost bodies from a former voter, `node drain` returned at once and `node remove` succeeded without `--force`.
396 of 400 chunks stayed lost, in two of two runs.

**Cause.** Both commands considered only the shards in which the node has a replica.

**Fix.** The rule for members now also applies to a running node that has bodies of a shard: another voter must lack no body. The drain waits for that, and the removal is
refused until then. From cluster version 3, a node reports the shards of its bodies. Before that, a node with any body counts as a holder of every shard, and so does
a silent node that is not marked down yet.

| Option | Verdict |
|---|---|
| Wait until the node has no body | It keeps bodies while a voter is down or orphan deletion is suspended, which would block an ordinary drain. |
| Wait until every shard is complete | An unrelated lost shard would block every removal. |
| Ask the node for each lost chunk | The missing sets are unknown while the voters scan or are down. |

**Cost.** A node's report makes one index seek per shard. The last poll of a drain asks every node. A former voter of a shard with a lost chunk needs the write-off or `--force`
even if it lacks that chunk too, as a member does.

**Limit.** A former voter that is down can be removed, because nothing records which bodies it has.

**Tests.** `TestFormerVoterIsNotRemovedWithTheLastCopies`, `health.TestOnlyARunningHolderOfAnIncompleteShardIsKept`.
