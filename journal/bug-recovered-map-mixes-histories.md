# A recovered map mixed two histories

**Found by** an independent test of [the stop of a restored control group](bug-restored-control-group-is-ignored.md). The restored group had marked paused nodes as down. After the recovery, a bucket of the lost history got 404 and a revoked key worked.

## Cause

A voter asked another node for the changes since its own map version, and applied them to a map of the other history.

## Fix

A node takes a whole map from a node outside its distribution tree, and in a recovery. That costs one whole map for each such update.

## Tests

The case `partitioned` of `TestRestoredControlGroupContinuesFromTheNewestMap`.

The [epochs of the map](bug-forked-cluster-map.md) have since replaced this fix.
