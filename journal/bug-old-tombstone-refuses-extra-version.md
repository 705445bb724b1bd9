# An extra version was not replicated after an exchange of roles

**Found by** an independent model test of repeated failovers.

**Symptom.** From the second failover on, a version that `verify` listed as `extra` could stay at one site after the exchange, while `replication wait` exited with 0. That happened in 3 of 6 rounds of one run.

**Cause.** A failback keeps a tombstone for each unreplicated deletion, and the other site keeps that version as an extra one. The tombstone lasted for the undelete period, and refused the version
in each later failback too. The result therefore depended on the time between the two.

**Fix.** Each shard records the term in which the bucket's latest replication began. Only a tombstone of that term or a later one refuses a version.

| Option | Verdict |
|---|---|
| A tombstone holds for one approval | A new approval after a recovery would restore the deleted versions within one failback. |
| Keep the deletion for good | The site that now takes the writes serves that version, and it would never get a second copy. |

**Test.** `TestExtraVersionIsReplicatedDespiteTheTombstoneOfAnEarlierFailback`.
