# The copies of a returning read-only disk replaced those of a healthy disk

Found by an independent test of the storage layer.

## Symptom

A node had refilled the bodies of a failed disk onto its other one. The old disk was later mounted read-only, as the manual
advises for lost objects. The node punched about half of the 400 bodies on its healthy disk, and `status` still said `HEALED`.
On a single node, 19 to 22 of 40 objects were gone once the old disk was removed.

## Cause

The index has one row for each body, and whichever copy was indexed last freed the earlier one. Only a start, and not a
reattachment, told repair of bodies that did not count. The same `putBody` had these further faults, each now shown by a test:

- A dying disk that was mounted writable took over the bodies, and then failed its attachment.
- A rebuild of the index examined two disks concurrently. Each saw no other copy and skipped the hash, so a rotted copy could free the good one. So could the second of two copies in one segment.
- An unhashed copy from a footer, or a link from an ancestor of a split, freed a quarantined copy that was merely unreadable.
- A corrupt copy displaced such a copy from the quarantine.

Compaction and drains had no such fault: they hash what they move, and replace only the row that they read.

## Options

| Option | Result |
|---|---|
| Skip a read-only disk's copy if a disk in service has one | The indexed copy may have rotted unread, and the old disk is mounted to salvage such bodies. It says nothing about a start, when no disk is in service yet. |
| Never let a disk that is out of service replace a row | It could not serve in place of a dead disk whose rows are still there. |
| Ask whether a disk that awaits the map is writable | Tried. That opens a label for writing on a disk that may be another cluster's, and two tests of foreign disks failed. |
| Free a copy only in favor of one that was just hashed on a writable disk, and otherwise keep both | Chosen. |

## Fix

A start first finds out which disks are writable, and then indexes them. An indexed copy on such a disk is hashed, and stays if it is intact.
Otherwise the found copy takes the row, and the earlier one moves to the quarantine unless the new one is hashed and writable.
A read that fails in the index tries the quarantine. Maintenance frees a quarantined copy once the indexed one counts and is intact.
The transaction checks that no index row has changed since the examination, which is otherwise repeated. A counted row that yields is recorded as missing in the same batch.

No format changes: release 0.4.0 reads both rows, and at worst replaces one by the other.

## Cost and limits

A duplicate costs one hash, as before, now of the copy on the healthy disk. If a node without metadata starts with two disks that have the same bodies,
one set counts as quarantined until repair or maintenance has replaced it. There are two rows, so of three doubtful copies on one node, one is freed.

## Tests

`internal/storage/chunkstore/examine_test.go` attaches the old disk to a running node, at a start, with new metadata and before the join, in each order, with open and sealed segments.
