# A failback showed no gap after its recorded deletions were lost

**Found by** an independent review of the failback's deletions, from the code.

**Symptom.** After a recovery or the recreation of a shard at the promoted site, the paused queue lacked deletions, and the failback had no gap. A test of the shard shows both cases; no real cluster was run.

**Cause.** `reportLoss` skipped a paused queue, because its replication starts with a full scan anyway. A scan finds no deletion.

**Fix.** The queue keeps the reason `recovery` or `lost-shard`, which the failback's status shows until `verify` or `resync`. The deletions cannot be sent, because an absent version may be a lost one.

**Cost.** A recovery before the promotion, which loses no such deletion, also shows as a gap.

**Test.** `shard.TestFailbackReportsTheLossOfItsPausedQueue`.
