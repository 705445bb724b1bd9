# A lost manifest marker made a node serve a partial state

Found by an independent test of the storage layer.

## Symptom

One stopped node lost its empty file `marker.manifest.*`. After its start, a third of the objects got 404 while `status`
said HEALED. With an outdated marker, the node drew a new ID and its replicas never caught up.

## Cause

Pebble takes a directory without that marker for a new database. It deleted the tables and replayed the remaining logs,
which held the node's ID and Raft rows. The checksum files covered a manifest's content, but not the choice of the manifest.

## Fix

Before Pebble opens the directory, `restoreMarkers` derives both of its markers from the other files. The current manifest
is the newest one with a checksum file, because the first sync of a manifest includes the whole state. If nothing names it
and the directory has a log, a table or an options file, the metadata is corrupt. A database that existed is never created again.

Sending a lost marker through the salvage was rejected: the rows are intact, and a salvage needs time and space for a copy.

The same audit changed four things:

- The current manifest keeps its checksum across a start. Before, a start that failed later left it unchecked.
- Damage to an obsolete manifest no longer costs the node its identity.
- The scrub reports a deleted current manifest.
- A log, log record or checksum file that is deleted under a running node no longer ends the process.

The cost is one directory sync for each new manifest, in place of one for each marker.

A lost end of the newest log still resembles an unfinished write. It leaves an earlier state without gaps, which the
start-up check handles as a rollback.

## Tests

`internal/metastore/damage_test.go` applies each kind of damage to each file, deletes each pair of files, and deletes each
file of an open database.
