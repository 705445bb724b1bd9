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

**Still open.** The window is 10 s, or more while calls to the absent voter time out. It is five minutes if both voters fail at once. A paused scrub no longer stops the comparison of the last two.
A voter that is wiped takes its intact state with it, so a recorded mismatch saves only one that is absent. Wrong rows are still served until a check finds them.

**Tests.** `TestLastTwoVotersAreComparedBeforeOneOfThemFails`, which gets 404 without the fix, and the expected failure `TestKnownIssueWrongLeaderReplacesVotersThatFailBeforeAComparison`.

## Why a comparison cannot close it

A later review looked for a fix again, and built none of these.

| Option | Why it does not end the loss |
|---|---|
| The sum in each acknowledgement | A follower applies an entry after the leader has. If the error is in that entry, and the follower fails first, no two sums ever cover it. The expected failure does that. |
| Compare a returning voter at its own index, from a history of the leader's sums | It misses every error after that voter's failure, and the wrong answers have been given by then. |
| Keep the log and the last witness until it returns | [The prototype](bug-outage-decides-a-mismatch.md#limit) stopped the shard in 10 of 12 runs. Two ordinary outages would leave two copies and a log without a bound. |
| The leader applies its log a second time, to a checkpoint that the voters have confirmed, before it sends a snapshot | This would find a transient error without a peer. It needs a durable checkpoint of each shard and the log since, which is a new store. |

Wrong rows that are served before a check have the same shape. A sum says nothing about one row, and nothing at all about an absent one. Each read would need a second voter,
which doubles its work and fails whenever only the leader is current, or a hash tree, which adds writes to each apply. Both are new read paths.
