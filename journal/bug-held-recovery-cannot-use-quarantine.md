# A recovery at cluster version 1 could not use quarantined replicas

**Found by** an independent test of the operator's tools. On three nodes under `hold-upgrade`, `cluster recover` said to run `config set hold-upgrade false`,
which needs the control group that it was to recover. The only way on, `--ignore-quarantined`, lost 100 of 100 objects.

## Cause

Any quarantined replica made version 1 refuse the whole plan. Only a start from quarantined rows needs version 2, to suspend orphan deletion.

## Fix

A quarantined log is used at version 1 once the group's answering members are upgraded; all 100 objects now return.
If quarantined rows are needed, the command recovers the control group and then asks for the rise. Removing the refusal altogether failed at the suspension.

## Tests

`process.TestRecoveryAtVersion1RecoversTheControlGroupFirst`.
