# Hedged reads suppressed the examination of a slow leader

Found by a developer who reread the [examination after a hedge](bug-gateway-keeps-reading-from-overloaded-node.md), and reproduced on the simulated network.

**Cause.** A gateway started one examination per shard in 100 ms or more. After a hedged read from a follower, a late call to the leader started none.

**Fix.** The interval applies to each node of a shard separately.

**Tests.** `gateway.TestHedgedReadDoesNotSuppressTheExaminationOfTheLeader`. `gateway.TestHedgedReadExaminesItsSource` covers the earlier fix.
