# A recovery at cluster version 1 could not use quarantined replicas

**Found by** an independent test of the operator's tools. On three nodes under `hold-upgrade`, `cluster recover` said to run `config set hold-upgrade false`,
which needs the control group that it was to recover. The only way on, `--ignore-quarantined`, lost 100 of 100 objects.

## Cause

Any quarantined replica made version 1 refuse the whole plan. Only a start from quarantined rows needs version 2, to suspend orphan deletion.

## Fix

A quarantined log is used at version 1 once the group's answering members are upgraded; all 100 objects now return.
If quarantined rows are needed, the command recovers the control group and then asks for the rise. Removing the refusal altogether failed at the suspension.

## A later report

One wipe and two damaged logs were said to leave quarantined replicas unusable at version 1. With bad table blocks on two of three nodes, the printed
steps restored every readable row. With two unreadable write-ahead logs no node has a map left, which also happens at version 3 and is a documented limit.

## Tests

`process.TestRecoveryAtVersion1RecoversTheControlGroupFirst`.
