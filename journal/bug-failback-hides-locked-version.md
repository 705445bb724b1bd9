# A failback hid a version under the first site's legal hold

**Found by** an independent review of the failback's deletions, with two clusters of real processes.

**Symptom.** The link failed, the first site acknowledged a legal hold, and the promoted site deleted that version. After the failback it got `NoSuchVersion` at the first site, and `verify` printed nothing, in 3 of 3 runs.

**Cause.** A replicated deletion ignored the locks, since its source had checked them. That does not hold for a lock which the source has never received.

**Fix.** A deletion carries the retention and the update terms of the deleted row. The version stays, and `verify` lists it as `extra`, if a client of the destination has set an active lock that the source has neither received nor replaced.

| Option | Verdict |
|---|---|
| Keep each version whose lock the destination's own clients have set | Their update terms also mark replicated locks. A version that the promoted site had released, or had deleted with a governance bypass, would stay. |
| Hide the version, and never destroy it while it is locked | Nobody can release the hold of a hidden version, and `verify` does not list one. |
| Refuse the deletion | The queue would fail, and defer every grant, until the exchange of roles, which waits for that queue. |

**Cost.** Up to 45 bytes more for the queued deletion of a version with a retention or updates.

**The kept version was public.** Like any `extra` version, it was readable under the second site's later policy. The lock and the deletion were both acknowledged, and no state honors both.
A private ACL comes closest: it overrides every grant to everyone, the lock still protects the data, and `verify` still lists the version. The deletion now sets it. Keys with their own right to read the bucket can read the version.

**Test.** `shard.TestFailbackDeletionKeepsOnlyAVersionWithAnUnreplicatedLock`.
