# Large log entries exhausted memory and metadata space

**Found by** independent tests of stress and of the replication protocol.

**Symptom.** After 672 DeleteObjects requests of 1 MB each, idle nodes kept over twice their `--memory`.

**Cause.** Each group kept up to 128 applied entries in memory and 10,240 on disk, whatever their size.

**Fix.** The groups of a node share 4 MiB for applied entries. On disk, an entry counts once more for each 2 KiB of its data, so a
log keeps about 16 MiB at most. The weights are not stored: a replica reads its log once, when it applies its first large entry.
A stored sum would be wrong after an earlier release had truncated the log.

**Cost.** A follower that misses 16 MiB of large entries needs a snapshot.

**Test.** `multiraft.TestLargeEntriesAreRetainedByTheirSize`.
