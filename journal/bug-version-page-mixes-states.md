# One page of versions mixed two states of a key

Found by an independent test of the core. With 100 versions of a key, a page lacked its null version or had two latest ones.

## Cause

The gateway asks each shard for a small share of the page and refills it, and a refill continued in the middle of a key.

## Fix

The last key of a truncated answer is provisional. The next query starts before it and replaces it, with four times the limit if the page
waits for it. Only a key that fills the rest of the page is used as it is. Letting shards finish their last key would change a peer message,
and could buffer 1,000 entries for each of 720 shards.

## Tests

`gateway.TestPageOfVersionsShowsOneStateOfEachKey`, `TestKeyWithMoreVersionsThanAPageIsListedWhole`.
