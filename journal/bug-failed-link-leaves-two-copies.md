# One failed link left shards with two copies

Two nodes cannot reach each other, and both reach all others. A shard that one of them leads and the other follows commits with its third voter, so clients see no error.
With six nodes and 48 shards, 5 to 7 shards stayed at two copies while the link was down, and `status` announced a rebuild that never started.
A node that loses large packets, or cannot dial, had the same effect on all its shards: it answered every liveness probe, which is small and inbound.

Liveness had one state per node, so the follower was never replaced, and the balancing of leaders ignored unreachable followers.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Store failed links in the map, and plan around them | It needs a replicated format and a control quorum, and moves data where a new leader suffices. |
| Relay Raft through the third voter | A second path for every message kind, snapshots included. |
| Pad the liveness probes | The control leader confirms each report with its own probe. With the fault on its own path, it would declare every node down. A dropped packet also stalls the connection that Raft uses. |
| The leader compares its failed links with each candidate's, and a node diagnoses itself | Chosen. Nothing is stored. |

## The fix

A link probe has 10,000 bytes in each direction, on a body connection. Only a failed dial or a silent connection counts, because a timeout may be congestion.

- **Leadership.** A leader probes the members that its transport suspects. With a failed link, it transfers to a voter that has fewer. Every other transfer, such as that to the
  preferred leader, asks the candidate too and must not raise the count. Without that, the preferred leader would take the shard back every five seconds.
  Learners count, since a rebuild stalls in the same way.
- **Replacement.** Each node probes its ring successor every five seconds, and up to five nodes after a failure. If it reaches none in three rounds while liveness probes still arrive,
  it answers those as down. It can accuse only itself. The arriving probes tell this fault from a partition, after which all nodes would otherwise report themselves.

The first version had two faults. It ignored nodes that are down in the map, but a control leader at one end of the link declares the other end down, so about a quarter
of the test's runs waited for `replace-after`. Now the candidate probes each node that the leader cannot reach, which also tells a dead node from a failed link.
It also acted on the first failed probe, so a failure of six seconds caused elections. Now three must fail.

With six processes, 48 shards, `replace-after` 5 s and packet filters, one run each, the cluster healed 15 s after a link failed. It took 42 s after a node lost its inbound
packets of over 1,500 bytes, and 48 s for outbound ones. No PUT failed.

**Tests.** `scenarios.TestLeadershipAvoidsAFailedLink`, `scenarios.TestNodeThatCannotSendLargePacketsIsReplaced`.

## A slow leader stayed beside a dead follower

The comparison of failed links made `TestSlowLeaderTransfersLeadershipWhileAFollowerIsDown` fail 14 of 60 runs. The candidate probed the nodes that the leader did not reach, but not the reverse.
So a dead follower counted against the candidate alone if the leader did not suspect it at that moment. The candidate now returns its failed nodes, and the leader probes those too. The test then passed 90 of 90 runs.

## Two failed links

A voter with failed links to both others leaves no leader that reaches all, so the shard kept two copies. A node's usage report now names the links that have failed for `replace-after`,
and the planner replaces such a voter. It also never chooses a target that would be isolated, or the next rebalance would move the replica back. Nothing is stored in the map.

The first version failed 2 of 60 runs, in which the isolated voter led the control group and found no node down. The two nodes that knew of the links could not report to it.
The control leader now probes the nodes that it suspects in each round of reports, and the test passed 120 of 120 runs.

**Tests.** `scenarios.TestShardWithTwoFailedLinksRegainsThreeCopies`, `placement.TestOnlyAVoterWithTwoFailedLinksIsReplacedAndDoesNotReturn`.

## A follower that cannot dial its leader

**Found by** a second check on six processes with 48 shards, `replace-after` 5 s, 30 PUT/s and packet filters, one run each. No PUT failed.

| Dropped | Healed after |
|---|---|
| All packets between two nodes; those of one direction | 17 s; 17 s |
| The same link between two control voters | 10 s |
| Packets of over 1,500 bytes on one link, in one direction | the first check, at 8 s |
| Those to one node; those from it | 44 s; 27 s |
| The connections that one node dials to all others | 23 s |
| **The connections that one node dials to one other** | **not in 118 s** |

Each node sends its Raft messages on connections that it has dialed. In the last case the leader's probes and calls worked, so it counted no failed link, and got no acknowledgement.

**Fix.** A leader also probes a member that leaves its heartbeats unanswered, and the answer says whether that node suspects the caller. Three such answers in a row count as a failure.
One would not do, because a node that has just started is still suspected. The first version failed 10 of 80 simulated runs: if that follower was the preferred leader, it
answered each call and was chosen again and again, although no transfer to it could end. A voter beyond a failed link is no candidate now. The case heals in 28 s.

**Test.** `scenarios.TestLeadershipAvoidsAFollowerThatCannotDialIt`.

## An isolated voter of a moving shard

**Found by** reading. Only settled shards replaced an isolated voter, and only while no rebuild ran. A rebuild whose target or source reached neither other voter never ended, so it blocked
that replacement and every drain. Such a voter is now replaced within the move, like one without space. **Test.** `placement.TestIsolatedVoterOfAMovingShardIsReplaced`.
