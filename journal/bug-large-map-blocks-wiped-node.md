# A cluster map over 64 MiB kept a wiped node out

Found by an independent test of access control, with 480 buckets that had the largest settings. Their export could not be imported either.

## Cause

Nothing bounded the map, and it travels in one message, whose header was limited to 64 MiB.

## Fix

The control leader refuses a change that grows buckets and keys beyond 16 MiB. It checks before it proposes, so no entry changes its meaning;
concurrent changes can exceed the limit by their own sizes. Changes that add nothing, and imports, always pass.

For a cluster that is already larger, a header may have 512 MiB and a signed admin request 1 GiB. Both are allocated as they arrive, from
authenticated senders. With the new limit removed, the 480 buckets healed and their export was accepted.

## Tests

`control.TestMapGrowsOnlyUpToItsLimit`, `transport.TestHeaderOfALargeMapIsDelivered`.
