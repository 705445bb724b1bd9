# A replicated null version hid the destination's own

**Found by** an independent test of the fixes for [other content](bug-deletion-hides-other-content.md) and [unreplicated locks](bug-failback-hides-locked-version.md), with two clusters of real processes.

**Symptom.** The first site locked a null version during an outage, and the promoted site overwrote it. After the failback it was hidden, to be destroyed after the undelete period, and `verify` printed no line, in 3 of 3 runs.
Without any fault, `replication approve` of a bucket with its own null version under a legal hold did the same, in 4 of 4.

**Cause.** A key has one null version, so a replicated one hid the stored one. Unlike a deletion, it checked neither the origin nor the lock of that version.

**Fix.** It hides only a null version that a source has sent and that no client of the destination has locked. Any other gets a version ID, as in an undelete, and `verify` lists it as `extra`.
A failback also sends the deletion of an overwritten null version. That names it by its sequence, so it hides an unlocked one whether it arrives before or after the new version.

| Option | Verdict |
|---|---|
| Always assign an ID | A bucket that overwrites a null version between two replications records no deletion, so its replica would keep the old content. |
| Hide only a version with the present approval | The same, after each new approval. |
| Refuse the version with `VersionConflict` | The queue would fail until the source deletes its version, because a replica takes no client's deletion. |

**Cost.** No format changes. The kept version no longer answers to the ID `null`. If the destination has written or imported a null version, and the source overwrites it without a recorded deletion, it stays as `extra`, readable under the source's policy.

**Tests.** `shard.TestReplicatedNullVersionKeepsTheDestinationsOwn` and `shard.TestFailbackOverwriteKeepsOnlyANullVersionWithAnUnreplicatedLock`. The unchanged `shard.TestReplacedNullVersionIsHidden` covers the ordinary overwrite.
