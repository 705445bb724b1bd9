# A salvage stops the node, and needs space for a second database

Found by code review, and shown by an independent test of the storage layer. Not fixed.

## Symptom

One bad metadata block takes the node down for the salvage. If the volume cannot hold a copy of the metadata, every start
exits until the operator frees space. No row is lost, and the next start with space keeps the node's ID and intact replicas.

The manual asked for the size of the metadata as free space. With 190 MiB of metadata in two shards, the salvage failed again after that much
was freed, because the quarantine file took 85 MiB more. Twice the size sufficed, and the manual and the log now say so.

## Options

These were examined against Pebble's source and the failing case. None was built.

| Option | Why not |
|---|---|
| Hard-link the intact tables, excise the damaged table's key range and copy only that | A level-0 table spans nearly all keys. The damaged replica still needs a quarantine file and a rebuild, while the old directory pins its tables. A bad block that the salvage never reads would stay in the new database. |
| Without space, quarantine the whole directory and rejoin as a new incarnation | The rebuild needs the same space, so the node would have to delete a directory that may have the newest rows. The choice precedes any contact with the peers, and costs all replicas instead of one. A single node would lose its map. |
| Drop the damaged replica without a quarantine file | It may be the only copy of acknowledged writes. |

Each saves availability at the risk of data. A safe fix must let the node ask its peers before it opens its metadata, or
keep a damaged replica in place in a running database.
