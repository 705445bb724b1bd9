# Damage in a write-ahead log was taken for an unfinished write

## Problem

A new single node took 50 PUTs and was killed. With 512 bytes zeroed in the middle of its 73 KB log, it started without a warning, deleted that log, reported HEALED,
and answered NoSuchKey for 27 objects. After one earlier restart, the same damage quarantined the directory.

Beside intact voters, the start-up check treats such a node as it does any rollback. But the damaged log, with all records after the damage, was deleted instead of being set aside.

Pebble tells damage from a torn write by the sync offset in later chunks. Its source (v2.1.7) shows three gaps, and a test reproduces each:

| Gap | Damage that was missed |
|---|---|
| A new database creates its first log before it raises its format, so that log has no sync offsets. A salvage's database is new too. | anywhere in that log |
| The search for a later chunk starts at the next block. | anywhere in the last 32 KiB |
| The sync offset omits each write that completes a block. | with records of 33,000 bytes, even in the first of seven |

## Options

| Option | Result |
|---|---|
| Flush a new database before its first row | Tried first. Pebble panics with an unlocked mutex if a log rotation gets an I/O error, as it did in one of 20 simulated schedules, during a salvage. Rejected. |
| Write the format marker before Pebble creates the database | The code that restores a lost marker does that once a condition is removed. The directory must exist by then. Chosen. |
| Record the synced size in a file name | Finds truncation too, but puts a rename on the path of commits. Rejected. |
| Count any valid chunk after an invalid one as damage | A power loss may keep a later unsynced page without an earlier one, so one power loss of all nodes could quarantine all of them. Rejected. |
| Search from the invalid byte on, and count distinct sync offsets | Needs no write, no new format, and no correct offset. Chosen for the other two gaps. |

Two distinct offsets are too few, because the second's sync may have begun before the invalid chunk was written. Pebble runs one sync at a time, so that of a third began after it.

## The sync record

That left truncation, damage that fewer than three synced writes follow, and the first log of an earlier release's database. A single node lost those objects under `HEALED`.
The search also [took object keys for chunks](bug-object-key-parsed-as-log-chunk.md).

Each sync now appends the log's size to `synced.N`, without a sync of its own, and a log with fewer intact bytes is damaged.
`TestLossOfAnySyncedByteOfTheNewestLogIsCorruption` truncates and changes a log at every offset.

## A power loss

A power loss drops the entries that the kernel had not written back, about 30 s of them. If the disk also damaged the last three syncs or the last block of those seconds, that looked like an unfinished write.
Beside other voters that loses nothing: a replica that starts after a reboot assumes that it may have been rolled back. A single node lost the writes, and answered 404.

| Option | Result |
|---|---|
| Sync the record together with its log | It proves nothing about that sync: either file may reach the disk first. |
| Write each record to two logs | One damaged copy could be repaired, but it doubles the bytes, needs a second sync too, and is a new format. |
| Sync the record after its log, on every node | Twice the syncs of each commit, for a case that the start-up check covers. |
| The same, only on a node that is the only voter of a group | Chosen. That is a single node, and the survivor of a recovery until its groups have grown. |

The commit returns after both syncs, so the record covers every acknowledged entry. A crash between them leaves an entry that nobody was told about.

**Cost.** On a busy virtual disk with ext4, the median of a 1 KB append with its syncs rose from 0.21, 0.25 and 0.29 ms to 0.68, 0.62 and 0.68 ms, in a loop outside the server.
The record grows, so its sync also commits the file system's journal. A cluster of two or more nodes pays nothing.

**Limits.** The log that an earlier release left has no record. A record that cannot be written or synced stays a lower bound, because a full volume must not stop the node.

**Test.** `TestSingleNodeNoticesADamagedEndOfItsLogAfterAPowerLoss` gets 404 without the second sync.
