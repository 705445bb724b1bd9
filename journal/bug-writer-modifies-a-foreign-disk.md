# A node under load writes to another cluster's disk

**Found by** an independent test of body disks, with real processes.

**Symptom.** Another cluster's body directory was mounted over that of a node that took uploads. The node created two segment files on it before it refused the disk, in three of three runs.
The disk's own segments are not written. In the package's test, the `Put` into the new segment succeeds, so that copy is lost with the disk.

**Cause.** A writer that finds its segment missing calls `createSegment`, which opens a file by its path. Only the disk check reads the label, every 2 s.

**Rejected fixes.** `createSegment` verifies the label, or the disk leaves service after `errSegmentDamaged` until `checkDisk` has passed. The first leaves a short race
between the read and the creation. Both change the write path, and must keep an emptied directory [returning to service](bug-foreign-cluster-disk-adopted.md#a-failed-attempt-for-disks-without-a-label).

**Fix.** Files are created [through a directory handle](segments-name-their-owner.md).

**Test.** `chunkstore.TestDiskThatIsMountedOverARunningNodeIsNotModified`.
