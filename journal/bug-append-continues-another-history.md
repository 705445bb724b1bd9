# A follower appended its leader's entries to another history

**Found by** a developer, in 3 of 80 runs of a new simulated test of the recovery from a divergence.

**Symptom.** After a majority had returned to memory images, a group did not stop. The cluster counted as healed, one history's
writes were gone, and only `verify` reported that a voter's state differed.

**Cause.** A restored majority repeats terms. Raft then finds a false match at the end of the follower's log, and appends behind it.
The [digest in the acknowledgement](bug-acknowledgement-beyond-the-leaders-log.md) covers the last new entry, which is equal.

**Fix.** An append that probes a follower's log carries the digest of the entry that it continues, in a field that earlier releases ignore.
A follower that has other data at that term and index appends nothing and stops the group. The test then passed 320 of 320 runs.

**Cost.** 14 bytes, and one read and CRC of an entry on each side, for an append that probes or fills the follower's window. Not timed.

**Limit.** One entry is compared, and not the log before it. Two histories can have an equal empty entry there. The metadata scrub finds that case.

**Test.** `multiraft.TestFollowerAppendsNothingToAnotherHistory`.

**The limit in the simulation.** One recovery schedule failed 2 of 48 runs, and 1 of 96 at eea5d30. A shard had not stopped, and its first comparison came only after another voter had been restored.
No majority was left then, so it needed the operator. The manual now ends that recovery with `verify`, and so does the schedule, which then passed 160 of 160 runs.
A hash chain over the log would find the case at once. It was not built, because memory images are outside the fault model.
