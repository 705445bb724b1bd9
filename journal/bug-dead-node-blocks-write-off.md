# Without a control leader, an unrelated dead node blocked write-offs

**Found by** an independent test of [the fix for write-offs and former voters](bug-write-off-ignores-former-voter.md).

**Symptom.** Three of five control voters died together, and none hosted the shard. `object write-off` advised `node remove --force`, which fails without a control leader.
No release had this bug.

**Cause.** The write-off required an answer from each storage node without `IsDown`, and only the control leader sets that.

**Fix.** If no control leader confirms the map, the write-off ignores a node outside the shard that the transport suspects. Members and hosts must still answer.
Keeping the refusal was safe, but left no way to write off an object until the control group returned.

**Cost.** Without a control leader, one node's view decides. A former voter that is cut off from the node that serves the command is ignored, and `status` on that node shows that it does not answer.

**Test.** `TestWriteOffWithoutAControlLeaderIgnoresStoppedNonMembers`.
