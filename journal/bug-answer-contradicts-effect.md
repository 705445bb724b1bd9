# A call's answer contradicted its effect

Independent tests of the core and the clients found the first three rows. A search for the same mistake found the others.

| Answer | Effect | Cause | Fix |
|---|---|---|---|
| 507 for the retry of a PUT | The first attempt had committed. | Replicas and leaders refuse for lack of space before the call's record is read. | A possible retry offers the refusal to the shard as its call's result, and gets the first result. |
| 404 for the retry of a DeleteBucket | Its own call had deleted the bucket. | The bucket vanished between the call's record and the start of the deletion. | That counts as success. |
| 409 for a DeleteBucket | The reconciler deleted the bucket later. | The cancellation had failed. | 503. |
| 409 for one attempt of a DeleteBucket | Another attempt deleted the bucket later. | The record named the bucket, but not the outcome. | See below. |
| 403 for a key that has just ended | An unanswered proposal had committed. | The leader checks the key before the log. | 503. |
| 403 or 507 for a whole DeleteObjects | Other shards deleted their keys. | The first error ended the request. | Only the refusing shard's keys get the error. |

## DeleteBucket

From cluster version 3, a call is a sequence of records that all its attempts follow. Each holds either the call's refusal, or the one deletion attempt that it
may run. The next record is written only once that deletion attempt can never finish. So nothing of the call runs after a refusal.

## Costs

A call's key covers its data, so a possible retry is read to its end before it gets 507. Behind nginx that is every upload. The refusal takes a record.
Once a majority's metadata volumes are critically full, such a request gets 503 instead.

## Tests

In internal/gateway: `TestAttemptsOfACallAgreeWhenDisksFillOrEmpty`, `TestUncanceledBucketDeletionHasAnUnknownOutcome`,
`TestRefusalByTheLeaderIsNotFinalAfterAnUnansweredProposal` and `TestRefusalByOneShardFailsOnlyItsItemsOfADeletion`.
In test/scenarios: `TestOverlappingAttemptsOfABucketDeletionBothSucceed` and `TestNoAttemptDeletesABucketAfterBucketNotEmpty`.
