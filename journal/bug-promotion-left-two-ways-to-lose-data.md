# A promotion did not fence a failing source, and kept its grant of anonymous deletion

**Found by** an independent test with two clusters of real processes. Kills and wipes under load broke no promise; these came from reading the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With two of twelve shards unavailable, the first site still took writes 20 s after the promotion. | It learned of one only from the answer to its complete time, and sent none while a shard did not answer. | It then sends a check. | `TestSourceWithAnUnavailableShardLearnsOfThePromotion` |
| After the manual's steps for a stolen key, an unsigned request destroyed a version at the second site. | The source's policy allowed that, and only the read-only state had overridden it. | The promotion removes such statements. | `TestPromotionRemovesTheSourcesGrantOfAnonymousDeletion` |
| A replica refused a notification configuration. One from its time as a source got no removal or change of tags. | The request counted as a client's write, and an import made only creations. | Both are handled. | `TestReplicaAnnouncesEachChangeToItsOwnWebhook` |
| The failback to a new cluster stopped at `remote add --replace`. | The flag refused an absent remote. | It creates one. | `TestRebuiltSecondSiteIsFilledBeforeItIsComplete` |

A public access block at the promotion was rejected. It would end public reads too, and it ignores a grant that is limited to an address, which the source can choose.
A grant to a named key stays: the source has only the replication key, whose read-only flag is a Deny.

A promotion still needs every shard. One that skipped a shard would let it apply a late call of the former source.
