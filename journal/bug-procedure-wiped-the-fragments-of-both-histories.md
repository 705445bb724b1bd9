# The procedure for a mistaken recovery wiped the fragments of both histories

Found by an independent test of the operator's tools. Nine nodes held a code of 5+4. Four were given up by a recovery and returned, and the operator
followed the manual to keep their history. All 40 coded objects were lost, although they predated both recoveries. The 40 replicated ones survived.

## Cause

The last step, "Wipe the stopped nodes", was written for three copies, where each side has all older bodies. With fragments, neither side may have K.
The plan showed `MISSING BODIES 0`, because it read only the survivor's missing set, and said that the nodes "must never start with their old data".

## Fix

The step moves only `metadata` away, after which all 80 objects were read. The plan names each shard with fewer than K answering holders, and the absent holders.
It, `status` and `node remove` now speak of the metadata alone. Refusing the recovery was rejected: the holders can only return after it.

## Tests

`health.TestRecoveryPlanNamesTheBodyDisksThatStripesNeed`.
