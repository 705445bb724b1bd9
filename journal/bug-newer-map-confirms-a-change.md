# A node with a map of a lost history confirmed changes

**Found by** an independent test of [the stop of a restored control group](bug-restored-control-group-is-ignored.md). A resumed gateway had map version 44, and the restored group had 7. `key revoke` succeeded, and the gateway still accepted the key.

## Cause

A node confirmed every version below its own, and a settled node sends the leader no request that would show its version.

## Fix

A node that is ahead reads the leader's map before it confirms, which stops a restored group. Concurrent changes cost that read too. Until a change or such a request, `status` still says HEALED.

## Tests

The case `partitioned` of `TestRestoredControlGroupContinuesFromTheNewestMap`.
