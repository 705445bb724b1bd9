# A late attempt took effect again in a recreated bucket

The manual listed it as a limit, and an independent test of the core showed it: attempt 1 of a PUT overwrote a newer object after attempt 2 had succeeded
and the bucket was deleted and created again.

## Cause

A hash of the bucket's ID selected a key's shard. The new bucket sent the attempt to a shard without the call's record.

## Fix

A bucket that is created from cluster version 3 on is routed by its name. Call records name no bucket ID, so the attempt finds its record. No request costs more.

The routing still differs after a bucket from before version 3, or with another prefix depth. So the control group keeps a deleted bucket's routing among
its call records, and gives it to a successor with another one. An attempt that is signed up to an hour after the deletion first asks the key's former shard
for the call's result, which costs a second commit. A record does not name the keys of a DeleteObjects, so one with several keys gets 503 if it finds any.

| Option | Why not |
|---|---|
| Refuse attempts that were signed before the bucket's creation | A signature has whole seconds, and a client may be 15 minutes behind. It could not use a new bucket for that long. |
| Keep deleted buckets in the map | The map grows with each deleted name. |

## What remains

- The record is still missed if the bucket was deleted before version 3, since nothing of it was kept. The deleted bucket's ID selected the shard,
  so a fix must ask every shard about each write to a new bucket, or refuse by signing time as rejected above. Neither was tried.
- An attempt that is signed over ten minutes after the last one that arrived, and arrives after the result is forgotten, counts as a new call. No fix exists in bounded
  space: without the record, it equals the retry of a new call whose earlier attempts were lost, and that must take effect.
  No header says when a call began, so refusing it would refuse every retry after a lost request.
- Cluster version 1 has no call records, so a call that spans its end can take effect twice. In a prototype, each numbered retry first asked the shard for a result under both
  request IDs of version 1. That stopped the test's retry, but not a late attempt 1, and those results last only five minutes. It added two commits to every retry
  for the life of the cluster, which is worst under overload, so it was not kept. A lookup inside the entry would be cheaper, but changes what entries do, and was not tried.

## Tests

`TestLateAttemptChangesNothingInARecreatedBucket` and `TestLateAttemptChangesNothingInABucketWithAnotherRouting`.
`TestKnownIssueRetryOfAForgottenCallTakesEffectAgain` and `known_call_across_upgrade_test.go` show what remains.
