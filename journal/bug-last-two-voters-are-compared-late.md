# A wrong leader replaced two voters that failed minutes apart

**Found by** an independent test of the operator's tools, and kept as [a limit](bug-outage-decides-a-mismatch.md#limit) of its fix.

**Symptom.** One voter is down, and the leader's state becomes wrong before it is hashed. The other intact voter fails 30 s later. The first returns behind the log and gets a snapshot,
and the second is replaced after `replace-after`. An acknowledged object then gets 404.

**Cause.** Only a recorded mismatch keeps a voter from being replaced, and the voters were compared every five minutes.

**Fix.** While the map has a voter as down, its group's leader compares the sums every 10 s, if its log has grown. The shard then answers 503, and keeps the intact state for the operator.

| Option | Verdict |
|---|---|
| Compare every group every 10 s | A log entry for each active shard, although the loss needs a voter that is down, or two failures at once. |
| Compare once when a voter goes down | It misses an error during the absence, which can last for hours. |
| Send the sum with each append | It would shorten the window to a round trip, but changes the messages and the state of the commit path. Not built. |

**Cost.** One log entry in 10 s for each active group with a voter down. A mismatch between the last two voters stops their shard up to five minutes sooner.

**Still open.** The window is 10 s, or more while calls to the absent voter time out. It is five minutes if both voters fail at once, and has no end while the scrub is paused.
A voter that is wiped takes its intact state with it, so a recorded mismatch saves only one that is absent. Wrong rows are still served until a check finds them.

**Tests.** `TestLastTwoVotersAreComparedBeforeOneOfThemFails`, which gets 404 without the fix, and the expected failure `TestKnownIssueWrongLeaderReplacesVotersThatFailBeforeAComparison`.
