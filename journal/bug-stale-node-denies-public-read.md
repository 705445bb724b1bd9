# A node that missed a change denied a public read

**Found by** a comparison of the manual with the promises: it listed this as a limit.

**Symptom.** A bucket was made public while a node was cut off. That node answered 403 for its objects, which clients do not retry and caches can keep.

**Cause.** A denied read reaches no shard. The node asked the control group, and kept its denial if there was no answer within a second.

**Fix.** Without the control group, any shard confirms the bucket's record, as for HeadBucket. Otherwise the answer is 503.

**Cost.** While the control group is down, each denied read sends 16 queries, and one for a bucket that the node does not know gets 503.

**Tests.** `TestGatewayThatMissedAChangeDeniesNoPublicRead` and `s3api.TestShardConfirmsADeniedReadWithoutTheControlGroup`.
