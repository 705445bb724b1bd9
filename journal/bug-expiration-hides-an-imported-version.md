# A lifecycle rule's marker hid a version of the next import

**Found by** an independent test of replication and imports. Between the two imports of a migration, a rule expired an old version while a client rewrote that key at the old store.
The new version got 404 after an import with exit status 0, and a rule for noncurrent versions would have destroyed it.

**Cause.** The marker has a sequence of the bucket's new term, as a client's write has, so each imported version sorts below it.

| Option | Result |
|---|---|
| Give the marker the sequence just above the expired version | Rejected: a promoted replica's versions are imported too, and its markers need the new term for a failback. |
| Let the import delete the marker | Rejected: an import deletes no version with an ID, and only a client or a rule deletes at a second site. |
| Refuse the version, with its key and the marker's ID | Chosen. After the operator has deleted that marker, the same command succeeds. |

The marker records the sequence that has expired. A flag would not do, because a repeated import also brings back the expired version itself, which belongs below the marker.

**Test.** `TestImportRefusesAVersionThatAnExpirationWouldHide`.
