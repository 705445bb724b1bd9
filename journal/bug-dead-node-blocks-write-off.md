# Without a control leader, an unrelated dead node blocks write-offs

**Found by** an independent test of [the fix for write-offs and former voters](bug-write-off-ignores-former-voter.md).

**Symptom.** Three of five control voters died together, and none hosted the shard. `object write-off` advised `node remove --force`, which fails without a control leader.
No release refused this write-off.

**Cause.** The write-off requires an answer from each storage node without `IsDown`, and only the control leader sets that.

**Failed attempt.** Commit e5432b0 ignored a suspected node outside the shard if no control leader confirmed the map. An independent test then separated the voters from the
control majority and a running former voter. The write-off deleted an object that this node had, in three of three runs. A node cannot tell that partition from stopped
nodes, so the change was undone.

**Result.** The refusal stays, and the manual says to restore the control group first. A write-off is never urgent: its object is unreadable either way.

**Test.** `TestWriteOffWithoutAControlLeaderWaitsForSilentNonMembers` fails with the attempt.
