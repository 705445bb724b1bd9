# Capacity used the transfer size as the block size

**Found by** a reading of the code.

**Symptom.** None was observed: on ext4 and tmpfs the two sizes are equal. A file system that prefers transfers of 1 MiB and counts blocks
of 4 KiB would seem 256 times as large, which defeats the reserve and the placement by capacity.

**Cause.** Linux counts the blocks of `statfs` in `f_frsize`, and the code multiplied by `f_bsize`.

**Fix.** Linux uses `f_frsize`. macOS has only `f_bsize`, which is the right unit there. The benchmarks' free-space check shares the code.

**Test.** `disk.TestBlockCountsAreInUnitsOfTheFragmentSize`.
