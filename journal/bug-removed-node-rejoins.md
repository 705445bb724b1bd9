# A removed node rejoined after 30 days

Found by an independent test of clocks. A control leader whose clock was 31 days ahead caused it at once.

## Cause

Its record was pruned, and a node without a record counts as replaced, so it started again as a new one.

## Fix

Records of removed nodes are kept. Each has about 150 bytes.

## Tests

`control.TestGoneNodeIsPrunedLateAndNeverReturns`.
