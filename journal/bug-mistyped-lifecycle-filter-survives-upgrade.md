# A mistyped lifecycle filter expired the whole bucket after an upgrade

Known from the review of [access control](access-control.md), and confirmed by an independent test of the operator's tools.

## Cause

f128536 stored `<Filter>logs/</Filter>` as an empty filter. Nothing in the record tells it from one that was meant, or says which release stored it.

## Fix

A rule with an empty filter acts only if it carries a mark, which this release sets when a client stores it. Without one it reads as
`Disabled`, so that a tool which reads, extends and writes the configuration does not confirm it, and `status` names it. The mark is a new
field, so such a rule is refused before cluster version 3. Intended rules pause too, which costs space and no data.

The original script stops the old nodes cleanly. Their leaderships then move, and a new leader of the old release scans at once: it lost
23 of 40 objects that way. A copy that kills them passes on this build and fails on 1d27b62. So the upgrade steps check rules first.

## Tests

`shard.TestRuleWithAnUnconfirmedEmptyFilterExpiresNothing`, `s3api.TestRuleForTheWholeBucketReadsAsItActs`, `health.TestStatusNamesOnlyTheSuspendedLifecycleRule`.
