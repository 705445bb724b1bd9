# Two distant voters passed a leadership between them without an end

**Found by** an independent test of recent fixes of the core. 1d27b62 has the same transfer.

**Symptom.** With two of seven nodes in a site 200 ms away, a shard with both as voters had about four elections a second. At 500 ms, PUTs got 503.

**Cause.** A slow leader transferred leadership to the first voter on which it had no verdict. A node with a slow link has no verdicts, and its neighbour
answers it quickly anyway. So each chose the other. The [comparison with the voters](bug-slow-leader-stays-among-slow-nodes.md) made that more frequent:
the two also replaced a leader in the main site.

**Fix.** The transfer is now part of `balanceLeadership`, which asks the candidate. Its report says whether it is slow, stopping or full itself. A candidate
that the followers would replace is skipped. A slow replica ignores the comparison, so it does not replace a leader that would be handed the leadership again.

**Cost.** A slow leader that its followers cannot replace hands over within 5 s instead of 0.5 s. A distant node can remain the leader of a shard
whose majority is in its site. Every request to that shard from the main site crosses the link under any leader.

**The same mistake elsewhere.** With two full metadata volumes, the leader chose the third voter even if that was slow, and the followers replaced it again:
seven elections a second in simulation. A full leader now skips a slow voter unless a majority has space. If it is critical, it then refuses delete markers although the other two might have space for them.
`TestFullLeaderKeepsLeadershipIfOnlyASlowVoterHasSpace` shows it. A voter that is slow only in the comparison is not skipped, because probes would delay the reports of space.

**Rejected.** Always transferring to the voter in the main site. At 500 ms it cannot win: the two others vote, wait 200 ms, and elect one of themselves.

**Tests.** `TestShardWithTwoDistantVotersKeepsOneLeader`. `TestSlowLeaderTransfersLeadershipWhileAFollowerIsDown` covers the transfer that remains.
With real processes, elections in 40 s fell from 360 to 0 at 200 ms, and from 484 to 2 at 500 ms, without a 503.
