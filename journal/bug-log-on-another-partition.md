# Repair did not notice a log on another partition

Found by a review of the disk scheduler. On the simulated SSD, p99 write latency was 2.5 times its baseline.

**Cause.** A body disk counted as holding the log only if both file systems had the same device number. Partitions, logical volumes
and Btrfs subvolumes of one disk have different ones.

**Fix.** Both devices are resolved to whole disks through sysfs. They share a disk unless both sets are known and disjoint.
Assuming a shared disk everywhere would be simpler, but gives up the exact use of a control group's limits on dedicated disks.
Two virtual disks on one physical disk still look separate; the [commit latency target](bug-rebuild-exceeds-latency-bound.md) applies there too.

**Test.** `disk.TestVolumesShareADiskUnlessTheirDisksAreKnownToDiffer`. The expected failure in `iosched` set the wrong detection
itself, so it is deleted. `TestWritesWithUnscheduledLogSyncsStayWithinTwiceTheirLatency` checks the same bound after detection.
