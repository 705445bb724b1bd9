# `verify` took a new learner for the former voter

**Found by** an independent test of the fix that lets `verify` follow moves.

**Symptom.** A drain and its cancellation overlapped the run. It exited with 1 in 15 of 425 runs, with up to 133 missing copies or an unread replica.

**Cause.** A cursor names a node and a shard, but no replica. So it read the node's new learner, and `followMoves` kept a failure if that node was a voter again.

**Fix.** A page says whether its replica was a voter throughout (cluster version 3). If a voter's cursor gets a page of a non-voter whose only damage is missing bodies,
it fails, and `followMoves` reads the new voter instead. A failed cursor whose node is listed in a later membership starts again.
A failure is only ever replaced by reading a whole replica, unless `--node` excludes that one. Corrupt and unreadable copies always count.

| Option | Verdict |
|---|---|
| Name the replica in the cursor | A retiring member that returns keeps its ID, and has missed new bodies. |
| Discard each page after a change of membership | The read queues the repair, so a second read would hide real damage on a stable voter. |

**Cost.** A replica can be read and counted twice. A held cluster still reads the learner.

**Tests.** `TestVerifyReadsTheNewVoterInsteadOfALearnerOnTheFormerNode` and `TestVerifyRereadsAReplicaThatReturnsDuringAStep`, each also with a corrupt copy on the new voter.
