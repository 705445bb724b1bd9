# A page of versions was out of order

Found by an independent test of the S3 fixes: 4% of listings under writes. The [fix of mixed states](bug-version-page-mixes-states.md) caused it.

## Cause

To read a key's versions again, the gateway continued after the shard's previous key. A key created in that gap followed keys that the page had passed.

## Fix

The query starts at the key itself, with a marker above every version. Earlier releases understand that marker.

## Tests

`gateway.TestPageOfVersionsStaysOrderedWhileKeysAreCreated`.
