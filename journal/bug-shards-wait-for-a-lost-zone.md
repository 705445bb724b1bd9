# Shards wait for a lost zone of three

**Found by** a review of the promises. It is open.

**Symptom.** With exactly three zones and one of them down, every shard keeps two copies, although the other zones have nodes and space. One more failed node stops its shards.

**Cause.** No two voters of a shard share a zone, so no node is a target.

| Option | Gain | Why not |
|---|---|---|
| After `replace-after`, rebuild in a zone that has a voter | Any one node may fail again | It ends the promise of one voter per zone, without the operator. Two nodes of one zone then acknowledge writes, and a second lost zone loses those for good. While a shard waits, every write is in both zones. Each outage of five minutes would also copy a third of all data twice, onto nodes that need half as much space again. |
| The same, with quorums that must span two zones | No write is in one zone only | Raft's majority and the receipts of bodies would both need zones. The voter that is alone in its zone still stops the shard. |
| A third copy without a vote | No body has only two copies | It needs placements with permanent learners, which is a new feature. The shard still has two working voters, and stops with either. |

None was built. The operator can choose the first by removing the nodes of the zone, and `status` now [says so](bug-stalls-are-not-named.md). Four zones avoid the wait.

**Test.** `TestKnownIssueShardWaitsForALostZone` is expected to fail.
