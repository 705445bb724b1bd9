# `replace-after` started again with each control leader

**Found by** a review of the documents.

**Symptom.** With `replace-after` at 30 s and a restart of the control leader every 15 s, a dead node was never replaced.

**Cause.** The timer belonged to one term of leadership.

**Fix.** Every storage node times each outage from the map that showed it. From cluster version 3 on, a new leader takes the longest time of
up to 16 peers. The wall-clock time in the node's record was rejected: it depends on two clocks, and would make every node that was
down before a long stop of the cluster lost at the first election.

The timer still starts again if all asked nodes have restarted during the outage. The other reasons why healing can exceed ten minutes
have no fix: the backlog cannot move faster than the repair rate or onto full disks, and the zone rule leaves no target for a lost zone of three.

**Test.** `control.TestReplaceAfterOutlastsControlLeadersButNotAStopOfTheCluster`.
