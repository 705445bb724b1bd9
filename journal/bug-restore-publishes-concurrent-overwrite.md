# A restore published or locked data that a client had just stored

Found by an independent test of the operator's tools, which overwrote objects while `restore-attributes` ran.

## Cause

The command compared the data by a listing of 1,000 keys, and later changed whatever the key then held.

## Fix

A second read would only narrow the race, and a version ID exists only with versioning. From cluster version 3, a change of an object's ACL,
tags or lock takes `If-Match`, which the shard decides when it applies the change. The command sends it with every saved attribute and
every read of data. A 412 ends the run, and the next one finds the object changed. The cost: such a restore gets 501 before version 3.

## Tests

`clients.TestRestoreGivesNoAttributeToAConcurrentOverwrite`, `s3api.TestAttributeChangeHonoursConditions`.
