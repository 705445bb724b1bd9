# A drain of small objects filled the other nodes

**Found by** an independent test of the core.

**Symptom.** Objects of 1,000 bytes filled four disks to 88%. `node drain` was accepted, filled the other three and never ended.

**Cause.** The planner and `disk drain` compared the sizes of bodies with free space, but a body occupies whole blocks of 4 KiB.

**Fix.** A segment counts with its file size, up to the size of its live bodies plus 4,224 bytes each: one block and two index entries.
A node adds its mean overhead per body to the sizes that it reports. An exact sum in the segment's row would change a stored format,
and existing segments would still need this estimate.

The planner first took the largest report of a shard for every node. A node at 83% then seemed to be at 87%, and `status` showed a
waiting move that no node asked for. A complete replica now counts with its own report (`placement.TestNodeIsNotRelievedForTheOverheadOfOtherNodes`).

**Cost.** The estimate can exceed the need by a block per body, 0.1% at 4 MB and 6% at 64 KiB, so a drain that would just fit can be refused.

**Tests.** `TestDrainsCountThePaddingOfSmallBodies`. `chunkstore.TestSpaceCountsEachFileSystemOnce` and `TestDrainCountsEachFileSystemOnce`
expected the unpadded sizes, and now compare as exactly with the padded ones.
