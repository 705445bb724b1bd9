# A critical follower accepted the entries that blocked the log one at a time

**Found by** an independent test of [the fix for a blocked log](bug-critical-followers-block-the-log.md).

**Symptom.** One follower was critical, and the other hung with 60 PUTs in flight. Deletes of that shard got 503 for 140 s.

**Cause.** The timeout of 2 s began again for each entry. It ends on a probe, which has only one.

**Fix.** For 0.5 s after such an entry, the follower accepts every uncommitted one. The leader sends the rest once the probe is acknowledged.
In the same case all 60 PUTs then succeeded, and a delete did after 3 s.

**Cost.** If the other follower returns in that interval, the critical one also stores up to 0.5 s of new writes. It cannot use the leader's last index
as the limit instead, because no message has it.

**Test.** `multiraft.TestRefusingFollowerAcceptsAllBlockingEntriesAfterOneTimeout`.
