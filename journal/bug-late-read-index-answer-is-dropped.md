# A late ReadIndex answer was dropped

**Found by** an independent test at scale.

**Symptom.** With a round trip of 450 ms to one voter, the shards of a wiped node were never rebuilt, and `status` said
UNAVAILABLE while requests succeeded.

**Cause.** A ReadIndex round was replaced after 400 ms, and only the newest round's answer counted.

**Fix.** Rounds are numbered, and a read remembers the first that started after its arrival. The answer to that round or any
later one confirms it. It has no cost. A longer interval would only have moved the limit.

Elections do not have this fault at such round trips: a late pre-vote counts in the next campaign, and the wait for votes backs off.

**Tests.** `multiraft.TestReadIndexCompletesWithARoundTripAboveTheRetryInterval`, `TestRoundConfirmsOnlyTheReadsThatPrecededIt`.
