# A revoked key still changed a bucket

Found by an independent test of the core. A key had 200 PutBucketPolicy requests open. `key revoke` succeeded, and the operator deleted the policy.
The key then got up to 95 successes, for 0.5 s, and the bucket ended public in 6 of 54 rounds.

## Cause

The gateway checked the key [once, against a fresh map](bug-ended-key-still-writes.md). Its compare-and-swap then made up to 32 attempts, and the command named no caller.

## Fix

From cluster version 5, each command that an S3 request causes names its key, or the parent and expiry of its session. Apply refuses it if the replicated map lacks the key, or if the voters' time
has reached the expiry. That covers CreateBucket, every setting, the flag of a first public object, and the settings that a replica takes from its source, since all pass one function.
The refusal is not recorded as the call's result, because the client may repeat the call with a renewed session.

At any version, each attempt of the compare-and-swap also checks the key against the map that it has read. That alone leaves one round trip, in which the change can follow the revocation.

A deletion takes two commits, and both name the key. If the second is refused, the gateway cancels the deletion. One that its gateway has abandoned is finished by the control leader, as a decision that preceded the revocation.

## Other reads before an unconditional write

| Read | Result |
|---|---|
| DeleteBucket read the bucket's policy and its replication once, and then retried for up to 32 revisions | Each step now checks both, and its attempt can begin only at the revision that it checked. That also holds for a request without an ID |
| The bucket's policy, object lock and replication, in a change of a setting | Already checked in each attempt, on the revision that the command replaces |
| PutBucketReplication lets a key keep a replication to another S3 store, which only the root key may begin | It could restore one that was removed meanwhile. It now gets 503 |
| The webhooks that a bucket names | Already checked in apply |
| The remote of a new replication | `remote remove` can precede its commit. Unchanged: the replication then sends nothing, and `status` reports it as failing |
| The root key of another site approves its bucket as the source of an empty one | The listing precedes the approval, so a concurrent first PUT ends in a replica. Unchanged: no group holds both facts, and that key may delete the object anyway |

## Tests

`TestKeyThatIsRevokedDuringABucketCallChangesNothing` and `TestDeletionDoesNotBeginAfterAPolicyHasDeniedIt` commit their change during each round trip of the request in turn.
`control.TestEndedKeyCommitsNoBucketCommand` covers the expiry, and `s3api.TestReplicationThatIsRemovedDuringARequestIsNotRestored` the replication.
