# A slow leader stays if half of the reference nodes are slow

**Found by** a review of [slow nodes](slow-nodes.md). It is open.

**Symptom.** With four of six links slowed, a shard keeps its slow leader although both followers are fast.

**Cause.** A follower compares the leader with the upper median of four reference nodes, which is then slow too.

**Attempt.** A build took the fastest reference's round trip instead. The leader was replaced within 10 s in 13 of 20 simulated runs.
`TestNothingMovesWhenAllNodesAreSlow` and `TestSlowGatewayMarksNoPeerAsSlow` passed 20 times each.
The other seven runs were not traced. A follower's four references need not include the only other fast node.

It was not kept. The tolerance for saturation follows the same value, so one idle reference would end the protection that
[a saturated cluster needed](slow-nodes.md#wrong-guesses). That effect was not measured. A complete fix would compare the leader with the group's other
follower, which needs a verdict for each group in place of one for each node.

**Test.** `TestKnownIssueSlowLeaderStaysWhileMostNodesAreSlow` is expected to fail.
