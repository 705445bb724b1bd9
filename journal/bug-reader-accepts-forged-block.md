# Readers accepted a block forged with its chunk's key

Found by code review. The manual had been reworded to allow it.

## Cause

A reader checked a sealed block only by its GCM tag. GHASH is linear, so the holder of the key can compute other bytes with the same tag.
That takes a metadata disk, and write access to a body disk or to the peer network.

## Fix

Each block is hashed and compared with its chaining value, which the block table always had. No stored byte changes.
The first block of a larger body now needs the table too, which is one more small disk read.

A body that accompanies a lookup has no ranges in its message: both sides compute them. The release of cluster version 2 computes no table for
a first block, and would report a good copy as bad if it got one. So such a window is no longer sent with a lookup or accepted from one,
which costs a large download on a node without the shard one round trip. Gating on the cluster version would have left a race at the rise.

## Tests

`chunk.TestBlockThatMatchesOnlyItsTagIsRefused`.
