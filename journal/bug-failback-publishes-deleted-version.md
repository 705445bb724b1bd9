# A failback published a version that the promoted site had deleted

**Found by** an independent review of an earlier fix, with two clusters of real processes.

**Symptom.** The promoted site deleted a confidential version and then set a public policy. After the failback, the first site served that version without a signature, also after `wait` and `verify`.

**Cause.** A deletion leaves no row, and a bucket had a queue only from `replication add` on. The failback's scan sends what exists, and an absence deletes nothing (I13).

**Fix.** From the approval of its source, a bucket has a paused queue in each shard. It records each removal, by a client or a lifecycle rule, of a version that precedes the promotion.
The bucket's next replication to a Kavrel cluster takes the queue's ID, and so sends those deletions as ordinary events. The first site only hides the versions, and a grant waits for them as for any change.
A write that only the first site has is never in that queue, because the second site cannot remove a version that it lacks. It can remove [another with the same ID](bug-deletion-hides-other-content.md).

| Option | Verdict |
|---|---|
| Hide what the first site had delivered and the second lacks | The second may have lost it in a write-off or a recovery, and the first then has the last copy. |
| Defer grants while the first site has extra versions | The deleted version would still return for every key that can read, and one unreplicated write would block the policy for good. |
| A tombstone for each deletion, and a scan of those | A tombstone blocks DeleteBucket, and needs its own bound on a full volume, its own scan and its own expiry. The queue has all that. |
| Start the queue at the promotion | A promotion waits for no unavailable shard, so that shard could take a deletion first. |
| Send the queue to any destination | Another store would put a delete marker above an object of its own. |

**Cost.** A replica has one more row for each shard. A promoted bucket that is never replicated keeps the names of its deleted versions, in at most half of the feed's limit,
and `erase-deleted` waits for them until `replication remove --failback`. An [unreplicated lock](bug-failback-hides-locked-version.md) outranks the deletion.

**Later.** A full queue dropped deletions, here as in any replication. It [no longer does](bug-full-queue-drops-deletions.md).

**Tests.** `TestFailbackSendsTheDeletionsSinceThePromotion`, `TestOperatorDiscardsTheDeletionsOfAFailback`, `shard.TestPausedQueueRecordsOnlyRemovalsOfVersionsThatPrecedeThePromotion` and `shard.TestNewApprovalDiscardsThePausedQueue`.
