# `status` said that uploads fit on volumes without inodes

PUT got 507 while `status` showed 309 MiB for uploads. Every decision used the free bytes, and only a metric had the inodes.

A volume without a free inode now has no usable bytes, for the body store and for the metadata's levels. Refusals, placement and `status` then agree, and the warning names inodes.
Reporting zero free bytes instead was rejected, because it contradicts `df`. A limit of one segment for each free inode was rejected too: it matters only for the last few.

**Test.** `process.TestVolumesWithoutInodesAreReportedAsFullUntilFilesAreDeleted`.
