# Bucket settings left no space for access keys

Found by an independent test of the limits.

## Symptom and cause

Buckets and access keys shared 16 MiB of the map. Twelve buckets with the largest lifecycle configuration filled it, and `key create` failed.
`key revoke` was never refused, because it adds no record. A longer bucket policy that withdraws access was.

## Fix

Keys have their own 16 MiB, and a change of a policy may use 1 MiB beyond the buckets' limit. Only the control leader checks sizes, so no format changes.
A smaller reserve for keys was rejected: buckets would still decide how many keys fit.

## Cost

The records of a map can take 33 MiB instead of 16.

## Short rules

A later test of the limits filled the 16 MiB with 760,000 short lifecycle rules. Each takes 22 bytes encoded and about 170 decoded, and a node that joins decodes the map several times: 587 and 800 MiB at `--memory 256MiB`.
The leader now also refuses settings beyond 12% of its own `--memory`, by their decoded size. A fixed lower limit was rejected, because the default memory holds those rules.
An import is not checked, and no node's peak at the new limit was measured. Test: `control.TestDecodedSettingsAreBoundedByTheLeadersMemory`.

## Test

`control.TestMapGrowsOnlyUpToItsLimit`, which expected the refusal of a key.
