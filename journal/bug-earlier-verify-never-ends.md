# `kavrel verify` of release 0.4.0 never ended after a split

**Found by** an independent test of the operator's tools, in 3 of 3 runs.

**Symptom.** The earlier command, as in a cron job, reread each child shard for ever: 140,000 copies in 20 s for a cluster of 20 objects.

**Cause.** The command carries the whole state of a verification between its steps, and drops the fields that it lacks. One of them lists
the children that have been read, so each was new after every last page. Another is the number of a node's slots, without which a missing slot goes unnoticed.

| Option | Result |
|---|---|
| Encode the new state in a field that 0.4.0 returns | It keeps an old program running, at the price of a second encoding. |
| Refuse every earlier command | Its result is right in a cluster without splits and fragments, which includes each held upgrade. |
| Refuse it only in a cluster with a split or with fragments | Chosen. The state has a format version, which the earlier command drops too. |

**Test.** `scenarios.TestVerificationByAnEarlierReleaseIsRefusedAfterASplit`. An export was checked for the same mistake: its map is opaque to the command.
