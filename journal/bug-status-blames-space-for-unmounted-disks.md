# `status` blamed space for unmounted disks

With every body disk of a majority unmounted, `status` announced 507 for lack of space, advised deleting objects and said that reads continue. PUT and GET got 503.
A disk out of service has no available bytes, and that was the whole test for "full".

Only a node with a disk in service can now be full. Dropping the false message alone would have left an outage with only warnings, so a shard whose quorum
needs a node without any disk has a critical problem of its own, `no_body_disk`.

**Test.** `health.TestUnmountedDisksAreNotReportedAsFull`.
