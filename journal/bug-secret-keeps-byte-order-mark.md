# An upgraded node kept the byte-order mark of its secret

Found by an independent test of the fixes to settings, with `KAVREL_CLUSTER_SECRET=$(cat FILE)`: the node could not rejoin.

## Cause

The removal of the mark had moved into the reader of files, which a variable does not pass.

## Fix

It is removed from variables again.

## Tests

`TestSecretInAVariableLosesItsByteOrderMark` in `cmd/kavrel`.
