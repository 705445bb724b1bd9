# After a failback, an older write replaced a newer one

**Found by** an independent test with two clusters of real processes.

**Symptom.** The link failed, the first site aborted a switchover or imported a bucket, and wrote a key. The second site was promoted and wrote that key too.
After the failback both sites served the first site's older write, in 3 of 3 runs.

**Cause.** A promotion takes the replica's term plus one, and the source could reach that term without the replica. Log indexes then decided the order.
Reading the code showed two more ways: the source raised its term above the replica's at each new incarnation, up to a second before the replica knew, and
a sequence can exceed its bucket's term after a restore from another store, or after 2,048 membership generations of a shard.

**Fix.** The term of a replica is never below that of its source.

- The end of a demotion takes no term. A recovery that removes a source takes the term that the promotion no longer does.
- An approval raises the replica's own term, and the source adopts that instead of the next one.
- An import sends its term to the replica first, and fails if it cannot. `PutBucketReplication` sends the settings before it commits, as `replication add` does.
- A replica takes the term of each sequence that it stores.
- A promotion takes four terms, for a sequence that outgrows its term during the outage. That covers 6,144 membership generations, or a shard that is lost and recreated after up to 30 moves.

| Option | Verdict |
|---|---|
| A promotion skips all 64 terms of an approval | It leaves 32 promotions, and an import can jump further. |
| The source refuses a write above its reserved term | The second site's outage would then stop a recreated shard. |
| The failback renumbers the first site's version | Its acknowledged version ID would end. |
| The source reserves the replica's term plus one at a new incarnation | Each failure between the reservation and the commit would use another term. |

**Cost.** An import from a Kavrel cluster with an equal or higher term needs the replica. A failover with its failback takes ten terms instead of four, so a bucket has about 200.

**Still open.** A recreated shard takes 256 generations for each of its moves, so one with more moves can pass the four terms (`shard.TestKnownIssueWriteOfARecreatedShardOutranksThePromotedSite`).

**Tests.** `TestPromotionOutranksEachTermOfTheSource`, `shard.TestPromotionOutranksASequenceThatOutgrowsItsTermDuringTheOutage` and `TestPromotionOutranksASequenceAboveTheTermOfTheSource`.
