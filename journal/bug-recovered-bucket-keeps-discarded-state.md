# A recovered bucket kept the seal or the versioning of the discarded history

Found by an independent test of recovery. Every PUT to a bucket that the discarded history had deleted got 503.
A bucket in which it had enabled versioning reported none, but kept versions.

## Cause

A shard that does not stop keeps its row of each bucket. The recovery of the control group raised only the revisions.

## Fix

From cluster version 3 on, the recovery marks each bucket as a canceled deletion, as an import does. A deletion in progress continues under a new attempt.
Undoing the mark unseals every shard, and gives a bucket without versioning the newest mode of the shards, which cannot end theirs.
`cluster recover` does that for up to 30 seconds, and the control leader finishes the rest. It costs a command and a query for each bucket and shard.

A discarded object lock configuration is lost like any other setting, and locked versions still refuse deletion.
After a recovery below version 3, delete and create a sealed bucket again, or set the versioning again.

## Test

`TestRecoveredBucketAgreesWithShardsOfTheDiscardedHistory`.
