# A salvage by hard links hung on a pending snapshot, and failed for an absent table

The first was found by a review of the code, and the second by an independent test of the storage layer. Both need a volume with less free space than twice the metadata.

## Symptom

| Trigger | Result |
|---|---|
| A bad block in the key range of a snapshot that is being installed | The node blocked in `pebble.Open` at every start. It neither served nor exited. 4 of 4 runs. |
| One absent table, as after `fsck` | The node fell back to a full copy, used up its ballast and exited at every start. 2 of 2 runs. |

## Cause

An ingest that overlaps a memtable is only logged. Its flush reads the tables that it overlaps, Pebble repeats a failed flush without limit, and `Open` waits for it. The linked copy had both that log and the damaged table.

`DB.SSTables`, with which the salvage found the damaged ranges, fails if any file is absent.

## Options

| Option | Result |
|---|---|
| Turn logged ingests off | Every commit would wait for a memtable's flush at each snapshot, and existing logs keep theirs. |
| Use the full copy if a log has an ingest | It does not fit; that is why links are used. |
| Omit those logs, and copy the ingested ranges | Needs a parser of Pebble's batches, and space for the snapshot. |
| Put an empty table in the place of each damaged or absent one | Chosen. Its whole range is excised and copied from the source anyway, so what the flush concludes from it is discarded. |

## Fix

The copy links no damaged file. The tables' bounds come from Pebble's current version, which needs no file. If the table of the ingest itself is damaged, the copy fails to open, and the full copy runs.

The same flush can block an ordinary `Open` after a crash, and `Close` behind a stalled write. Pebble offers no way to cancel either. The failed read has already created the flag `CORRUPT`,
so the process exits once that flush has failed for 30 s, and the next one salvages. A check before `Open` would avoid the exit, but read every table after such a crash.

## Tests

`metastore.TestLinkedSalvageEndsIfAPendingIngestOverlapsADamagedTable` and `TestOpenThatWaitsForADamagedTableEndsTheProcess`. The seeded tests of `Salvage` no longer let `SalvageWithLinks` fail for an absent table.
