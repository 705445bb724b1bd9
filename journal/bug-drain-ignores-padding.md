# A drain of small objects filled the other nodes

**Found by** an independent test of the core.

**Symptom.** Objects of 1,000 bytes filled four disks to 88%. `node drain` was accepted, filled the other three and never ended.

**Cause.** The planner and `disk drain` compared the sizes of bodies with free space, but a body occupies whole blocks of 4 KiB.

**Fix.** A segment counts with its file size, up to the size of its live bodies plus 4,224 bytes each: one block and two index entries.
A node adds its mean overhead per body to the sizes that it reports. An exact sum in the segment's row would change a stored format,
and existing segments would still need this estimate.

**Cost.** The estimate can exceed the need by a block per body, 0.1% at 4 MB and 6% at 64 KiB, so a drain that would just fit can be refused.

**Tests.** `TestDrainsCountThePaddingOfSmallBodies`. `chunkstore.TestSpaceCountsEachFileSystemOnce` and `TestDrainCountsEachFileSystemOnce`
expected the unpadded sizes, and now compare as exactly with the padded ones.
