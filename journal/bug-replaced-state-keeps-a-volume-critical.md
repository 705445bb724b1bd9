# The state that a snapshot replaced kept a volume critical

**Found by** `TestFollowerWithACriticalMetadataVolumeCatchesUpAfterDeletions`, in one of 25 runs: the follower healed, but its volume stayed critical, and a compaction failed every 2 s.

**Search.** The first suspects were the new rows of cluster version 4: digests, and the dates of deletions. Sixteen more runs passed. Varying the free space from 1,500 to 2,700 KiB and
listing the tables gave one failure in 25 runs, and two in 25 at ff7e82e. So the bug is older.

**Cause.** A snapshot is one table with a range deletion, and only a compaction frees the rows under it. Three states never ended:

| Tables of the follower | Why they stayed |
|---|---|
| A snapshot of 195 KiB in level 0, over 1.2 MiB of deleted rows | No compaction was due. |
| Two snapshots of 1.7 and 1.9 MiB in level 0 | The compaction had to write the second one again, and failed. The next snapshot had no space, so the replica never caught up. |
| A snapshot of 1.4 MiB over 6 MiB of deleted rows | The same, after the replica had caught up. |

**Fix.** A node at the low or critical level ingests the snapshot and excises the group's old rows in one step. Pebble then drops the tables that lie inside that range, and writes nothing.

An excision also removes the rows from every open Pebble snapshot, and a scan of the inventory would take their bodies for garbage. So `Store.NewSnapshot` and the excision exclude each other,
and the excision waits up to 5 s until none that may read the group is open.

| Option | Result |
|---|---|
| Compact the range after the installation | Not built. It ends only the first state. |
| Do not wait for open snapshots | 49 of 49 runs of the varied test passed, but a follower that had just restarted always had one open. |
| Wait for every open snapshot | That follower still failed: an unread view of another group's checkpoint stays open for 30 s. Such snapshots now name their group. |
| Use Pebble's file-only snapshots, which survive an excision | Not built. Each would keep all of the node's tables while it is open, also on a full volume. |
| Excise at every level | Not built. It would make the groups of every rebuild wait for each other. |

**Cost and limit.** The replica pauses for up to 5 s. If such a snapshot is open for longer, the old rows wait for a compaction as before. A table that is shared with other keys stays until one too.

**Tests.** `TestSnapshotFreesTheStateThatItReplacesOnACriticalVolume`, `metastore.TestReplacedRowsAreFreedWithoutACompaction` and `metastore.TestOpenSnapshotKeepsReplacedRows`.

**The scenario's space.** It left 4 MiB, and the restart then deleted a recycled log of 580 KiB, without which the snapshot does not fit. Since logs are no longer recycled, the scenario
leaves that sum itself. It passed 24 of 24 runs, and failed 6 of 6 without the excision.
