# `replace-after` started again with each control leader

**Found by** a review of the documents.

**Symptom.** With `replace-after` at 30 s and a restart of the control leader every 15 s, a dead node was never replaced.

**Cause.** The timer belonged to one term of leadership.

**Fix.** Every storage node times each outage from the map that showed it. From cluster version 3 on, a new leader takes the longest time of
up to 16 peers. The wall-clock time in the node's record was rejected: it depends on two clocks, and would make every node that was
down before a long stop of the cluster lost at the first election.

The timer still started again if all asked nodes had restarted during the outage, as in a rolling upgrade. So each storage node now saves the ages every 5 s, while a node
that is down can still become lost, and continues from them. The time in which it does not run does not count, and a restored age leaves the absent node at least 10 s.
That costs one sync per 5 s and node during an outage. A node that was down for four minutes before a stop of the cluster now has one more afterwards, instead of five.

The other reasons why healing can exceed ten minutes
have no fix: the backlog cannot move faster than the repair rate or onto full disks, and the zone rule leaves [no target for a lost zone of three](bug-shards-wait-for-a-lost-zone.md).

**Test.** `control.TestReplaceAfterCountsOnlyTheTimeInWhichANodeRuns`.
