# A slow leader stayed if half of the reference nodes were slow

**Found by** a review of [slow nodes](slow-nodes.md).

**Symptom.** With four of six links slowed, a shard kept its slow leader although both followers were fast.

**Cause.** A follower compared the leader only with the upper median of four reference nodes, which was then slow too.

**Fix.** After a late request, a follower also probes the leader and the group's other voters, in 12 rounds of at least 200 ms. The leader is slow for that group
if its shortest round trip plus log sync exceeds 40 ms plus five times that of a majority. The election still needs both followers. The minimum ignores a queue that empties,
and the verdict changes neither readiness nor copies. A leader makes the same comparison before it transfers leadership to the preferred node.

**Cost.** One probe per late request, at most five a second for each leader's node, and one before each such transfer. A node that is over 40 ms from two
neighbouring voters does not lead their shard.

**Limit.** With one follower down, a slow leader stays. Every commit then needs that node anyway.

**Rejected.** A build took the fastest reference's round trip instead, and replaced the leader within 10 s in 13 of 20 simulated runs.
The tolerance for saturation follows the same value, so one idle reference would end the protection that [a saturated cluster needed](slow-nodes.md#wrong-guesses).

**Test.** `TestSlowLeaderIsReplacedWhileMostNodesAreSlow`.

## A test that counted the probe before a transfer

`TestSlowGatewayMarksNoPeerAsSlow` failed in 4 of 16 runs. It required that a node had sent no probe since its start, but a leader now probes the candidate before each transfer,
as in the initial balancing. A first correction counted only the second of healthy load, and so missed a needless probe in the set-up, where connections are new.
The test now requires exactly one probe for each leadership that the node has handed over since its start, and more after the fault. It passed 120 of 120 runs.
