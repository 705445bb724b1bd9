# A snapshot gave a wrong state a majority

**Found by** code review, as a stated limit, and then by an independent test of storage.

**Symptom.** A leader silently lacked object rows. A second node was rebuilt and copied them. The comparison then discarded the
third, intact replica, and the objects got 404 while `verify` succeeded.

**Cause.** A copy was excluded from the vote only if it was made after the mismatch had been found. A leader with an undecided
mismatch also kept serving.

**Fix.**

| Rule | Prevents |
|---|---|
| Only witnesses decide a mismatch. A replica that installed a snapshot is one once its whole state has equalled all voters, or a majority of witnesses. | A leader and its copy outvote the third voter, even one that was absent during the copy. |
| The receiver compares itself at once, also as a learner, and is not complete while a reachable voter contradicts it. | Moves replace the intact voters one after another. |
| A shard's leader with a mismatch refuses requests, and yields to a witness without one. | Answers from a state that is known to be doubtful. |
| A replica with a mismatch or an uncompared snapshot deletes no orphan. | Missing references destroy bodies. |

Refusing the snapshot until the voters agree was rejected. It cannot ask an absent voter, and an operator who discards the wrong one
of two voters would then have no majority left. Completeness needs the comparison only from cluster version 3, because a learner
needs the checkpoint's index from the digests.

An independent test found two faults in the first version. It confirmed no copy at cluster version 2, so one wrong replica stopped
its shard (`TestReplicaThatWasRebuiltAtVersion2DecidesALaterMismatch`). And each page waited 10 s for a voter with a hung disk,
although a majority of witnesses had answered (`TestSnapshotCheckDoesNotWaitForAStalledVoter`).

**Cost.** Each snapshot is followed by one pass over the state on every voter and the receiver, as is the upgrade for
each replica that was ever rebuilt. Each shard request reads one more metadata key. A shard whose mismatch has no majority is
unavailable until an absent voter returns or an operator decides.

**Limits.** Two differing witnesses are symmetric, so nothing can choose between them. A wrong leader answers until the first
comparison, and a voter that lags beyond the log cannot be compared before a snapshot replaces its state. The control group keeps
serving with a mismatch, because every remedy needs it.

**Tests.** `TestRebuildFromAWrongLeaderDoesNotOutvoteTheIntactVoter`, `TestSnapshotBesideAnAbsentVoterDoesNotOutvoteIt`,
`TestMoveSpreadsNoStateThatTheVotersContradict`. The original trigger, a [lost marker file](bug-lost-manifest-marker.md), no longer
loses rows, so these change the rows directly.

**Later.** With [a digest of its rows](state-digest.md), a replica whose rows changed after apply identifies itself, and these rules decide only the other errors.
