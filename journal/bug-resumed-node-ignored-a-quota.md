# A resumed node ignored a new quota

Found by an independent test of the operator's tools. A node that was paused during `bucket quota` accepted up to 42 uploads into the full bucket, until it had the new map.

## Cause

The quota was not delivered to the shards, so none refused the earlier revision. A gateway also did not admit an upload again after such a refusal.

## Fix

`bucket quota` delivers the record like any other setting. An upload whose bucket has another quota at its commit is admitted again.
If it does not fit it gets 503, because an earlier proposal may have taken effect, and its retry gets `QuotaExceeded`. The cost is one log entry in each shard for a change of a quota.

## Tests

`TestGatewayWithAStaleMapKeepsANewQuota`.
