# An idle multipart upload lost its acknowledged parts

A review of the manual found it: a shard aborted any upload that got no part for seven days, without a lifecycle rule. AWS keeps the parts.

## Fix

The planner aborts an upload only by a rule, or after its bucket's deletion. Apply is unchanged, so each leader follows this at once.
The seven days remain for an upload whose bucket a recovery has lost, which no client or rule can reach.

Abandoned uploads now keep their space until the bucket gets a rule, as on AWS. A default rule in each bucket was rejected: clients expect to read back only the rules that they set.

## Test

`shard.TestAbandonedUploadsAreAborted`
