# A drain waited silently for a target in maintenance

Found by an independent test of the operator's tools. With four nodes and one in maintenance, a drain printed "3 are waiting" without end, and `status` had no problem.

## Cause

The drain's admission counts such a node as remaining, and the planner takes it as no target.

## Fix

While a drain has replicas left and no move, its progress and `status` name the nodes in maintenance. Refusing the drain was rejected, because maintenance can also begin after it, and waiting is right for a short one.

## Tests

`TestDrainNamesATargetInMaintenance`.
