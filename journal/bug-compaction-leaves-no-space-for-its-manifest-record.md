# A compaction without ballast could leave no space for its manifest record

**Found by** one failure of `TestKnownIssueDeletesStallOnCriticalVolumes`: a node exited with `no ballast`. It did not repeat in 40 runs.

**Evidence.** Each node's compaction failed every 2 s. The node that exited logged no failure at its last attempt, and exited exactly 2 s later. So that
compaction had written its output, and a write that cannot be omitted had waited from the same instant. A trace of the failed writes in 52 runs of the same workload
showed both conditions separately: four manifest writes found no free byte and took the last ballast file, and one node had already used that file for a flush.
The exit itself did not occur in those runs.

**Cause.** A write without space waits 2 s for a running compaction to fail and delete its output. A compaction that has succeeded deletes nothing until its record
is in the manifest, so that record waited for itself.

**Fix.** On a volume that is low and has no ballast, a compaction's write fails unless it leaves 64 KiB.

| Option | Why not |
|---|---|
| Fail the manifest write | Pebble treats that error as fatal. |
| Stop compactions without ballast | They are all that frees space, and ZFS never has ballast. |
| Measure the volume before every write of a compaction | A system call for each block, on volumes that have space. |

**Measured** with a build that releases the last ballast file early: without the fix, 7 manifest writes found neither space nor ballast in 189 runs, and with it none in 182.
Each of the 7 got space within its 2 s. With keys of 1,000 bytes the largest manifest write had 29 KB, so an output need not fit exactly.

## Restarts still failed

With that fix, 400 runs of the scenario passed. But when the same workload ended with a kill and a start of every node, a node exited at its start in 2 of 38 runs.

| Cause | Evidence | Fix |
|---|---|---|
| Pebble compacts while it opens. The volume has not been measured then, so it counted as normal and nothing was reserved. | Both exits came exactly 2 s after the start. | An unmeasured volume counts as low. |
| A log or a flush could take the 64 KiB before the record was written. | The code; no run isolated it. | For 2 s after a deferrable write, they leave it too. |
| A flush had released the last ballast file, and a compaction then filled all but 64 KiB. After a crash, Pebble deletes that partial output only once it has flushed the logs and written a new manifest. | With the first two fixes, 1 of 146 runs: the kill came during a compaction, with 65 KiB free. | A compaction also leaves the size of the logs and one memtable, in free space or ballast. |

| Option | Why not |
|---|---|
| Leave all three memtables of a restart | That is nearly a whole ballast file in the scenario, where compactions that used its remainder freed up to 2.8 MiB. Not measured. |
| Delete unreferenced tables before Pebble opens | It needs a second reader of the manifest, whose mistake would lose rows. |

With all three fixes, no node exited in 374 runs.

**Cost.** Without ballast, a compaction needs that much more free space. With under 64 KiB free, a log can wait for 2 s although it has its blocks.

**Limit.** The size of the logs is up to 1 s old, and unknown while Pebble opens.

## Flushes used the space of a restart

The budget of deletes counted an entry for 1 to 2 s, and a memtable can hold it longer. Its flush then took the last ballast file. The budget now also subtracts the size of the live logs.
That alone would stall deletes, because only further writes cause a flush. So the guard starts one while those logs take over half of the headroom.
A flush of other writes may still use that space, as it must.

**Tests.** `freespace.TestCompactionWithoutBallastLeavesSpaceForTheManifest` gives a compaction exactly the size of its output. `freespace.TestDeleteBudgetCountsTheMemtablesUntilTheirFlush` covers the flushes. The other tests in `manifest_test.go` cover one cause each.
