# A salvage needed space for a second database

Found by code review, and shown by an independent test of the storage layer. It is partly fixed.

## Symptom

One bad metadata block takes the node down for the salvage. If the volume could not hold a copy of the metadata and the quarantine file, every start
exited until the operator freed up to twice the metadata's size. No row was lost.

## Fix

With less free space than that, the salvage hard-links the database's files into the new directory. It checks each table's checksums, excises the whole key range of
the damaged ones, and copies the readable rows of only those ranges. Pebble drops a table within an excised range without opening it, so a bad footer is no obstacle,
and no bad block stays. The source does not change until the new directory is complete. It then loses the shared files, because it would keep compactions from freeing them.
After any error, such as a file system without hard links, the full copy runs as before.

With 16 shards, 83 MiB of metadata, 8 MiB free and 16 MiB of ballast, the node was down for under two seconds and the cluster healed, in one run.

**Cost.** The tables are read twice. `metadata.suspect-*` keeps only the damaged tables.

## Still open

The node is down during the salvage. It exits if free space and ballast cannot hold the damaged replicas and the rows in the damaged table's range.
That range is nearly the whole database for a table of level 0.

| Option | Why not |
|---|---|
| Without space, quarantine the whole directory and rejoin as a new incarnation | The rebuild needs the same space, so the node would have to delete a directory that may have the newest rows. The choice precedes any contact with the peers, and costs all replicas instead of one. A single node would lose its map. |
| Drop the damaged replica without a quarantine file | It may be the only copy of acknowledged writes. |
| Delete each source table once it is copied | A crash would leave neither database complete. |
| Keep the linked source in place of the quarantine file | Not built. The node would start, but the source would hold the space that the replica's rebuild needs, and that of every table that a compaction replaces. A recovery would have to read replicas from it. |

No option heals on that volume: the quarantined rows and the rebuilt replica need space at the same time.

## Tests

`TestBadBlockStopsNoNodeWithoutSpaceForACopyOfItsMetadata`. The seeded tests of `metastore.Salvage` require that `SalvageWithLinks` gives the same rows and
changes no file of the source. `salvage_without_space_stops_node.py`, whose replica is half of the metadata, is expected to fail.
