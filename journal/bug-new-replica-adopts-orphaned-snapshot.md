# A new replica adopted the snapshot of a lost one

Found by the simulation (seed 2303870, about one run in five). Both releases have the cause.

## Symptom

A node's write-ahead log lost its tail, and a table was then deleted. The salvage reported the control group's state as unreadable, and quarantined
no group. The control replica then ran without its rows, until the comparison of replicas quarantined it.

## Cause

A snapshot is ingested as two tables, the state and the `installRow`, which are not in the write-ahead log. The lost tail had the creation of the replica,
so both tables remained without a replica. The salvage ignored such a group. The next replica of the group found the `installRow`, and took its
applied index for a state of which nothing was left.

No salvage is needed for a wrong state: `Bootstrap` wrote its initial rows over such a snapshot. A crash during the restoration of a quarantined
replica also left state rows for the next replica.

## Fix

The creation of a replica first deletes every row of its group except the tombstone. The node is then in the state of a disk that was restored to before
the creation, which the start-up check covers. A salvage deletes such rows too if some are unreadable, since a later quarantine file would call them intact.

The deletion is written only if a row exists, because it would make the first snapshot flush the memtable.

## Cost and limits

A creation takes three more seeks. A start deletes the orphaned rows of every group, with one seek for each group: `multiraft.TestStartDeletesAnOrphanedSnapshot`.

## Wrong guesses

- A lost range deletion resurrects no row, because every read within the bounds of an unreadable table fails. A property test now covers that
  with ingested tables; 4,000 seeds passed.
- A destroyed replica cannot return beside its successor's snapshot. Its deletion overlaps the ingested table, so Pebble closes that log first. This is by reasoning.

## Tests

In `multiraft`: `TestSalvageLeavesNoPartOfAnOrphanedSnapshot`, `TestBootstrapDoesNotMergeItsStateWithAnOrphanedSnapshot` and
`TestNewReplicaDeletesOrphanedStateAndKeepsTheTombstone`. In `metastore`: `TestSalvageResurrectsNoRowAfterTheLossOfARangeDeletion`.
