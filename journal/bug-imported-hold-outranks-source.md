# A replica kept a deleted version under a hold that it had imported

**Found by** an independent test of the fix for [unreplicated locks](bug-failback-hides-locked-version.md), which caused it, with two clusters of real processes.

**Symptom.** A bucket copied a legal hold with `bucket import --update`. Its source released the hold, replicated to that bucket, and deleted the version. The replica still served it, in 3 of 3 runs.

**Cause.** `--update` marked the tags, ACL, retention and hold as changes of this site's clients, in the import's term, which is above the source's. So no change that the source made before the replication began replaced them, and the deletion took the hold as unreplicated.

**Fix.** `--update` leaves the update terms as they are if an operator has added the version, the bucket has no replication, and none has queued the version. That copy yields to a source, as it does after its first import. A client's change keeps its term.

| Option | Verdict |
|---|---|
| Never mark an import | A failback would undo a lock that the first site has imported during the outage. |
| Record the bucket that each state came from | Exact, but a new field in rows and log entries, and two endpoints can name one plain bucket. Not tried. |
| Document the exception | A later hold or private ACL of the source would still not arrive. |

**Cost.** No format changes. If two buckets import a version from a third store and one becomes the other's replica, the source's state replaces what `--update` has copied, other than a compliance retention. That was already so for the state of a first import.

**Later.** A bucket that had replicated a version still marked its `--update` above its remote, until [another fix](bug-update-terms-end-at-a-replica.md).

**Test.** `shard.TestImportedHoldOutranksASourceOnlyInAReplicatedBucket`.
