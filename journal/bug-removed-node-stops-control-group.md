# A removed node stopped the control group

**Found by** an independent test of [the stop of a restored control group](bug-restored-control-group-is-ignored.md). After a restore, the third voter was removed and six nodes were added. When it started again, the group stopped,
the added nodes set their metadata aside, and the recovery lost a quarter of the objects. No release has this bug.

## Cause

The leader trusted the map version of a removed node. Without a leader, the others then took its map, and those that it lacked counted as replaced.

## Fix

The leader ignores the version of a gone node. Outside the distribution tree, a node refuses a map that revives a gone node, or that lacks the node itself while its source has no leader. A recovered map is exempt.

**Still open.** If a node that was not removed returns late with the newer map, the recovery discards the restored group's changes, with its new buckets.
`status` and the plan say so. Keeping the buckets of both maps needs bucket IDs that differ between histories.

## Tests

`TestRemovedNodeWithANewerMapDoesNotStopTheControlGroup`.

The [epochs of the map](bug-forked-cluster-map.md) have since replaced this fix, and closed the open case.
