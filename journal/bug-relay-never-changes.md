# A gateway kept relaying through a follower that could not reach the leader

**Found by** an independent test on 90 nodes with a fifth of the links cut. Five of 18 answers of 503 came from shards whose other follower reached the leader.

**Cause.** `selectPath` chose the first voter that the gateway itself could reach, on every attempt.

**Fix.** Each attempt chooses a random one. That needs no state, and costs one more attempt on average in such a partition.

**Test.** `TestGatewayRelaysThroughTheFollowerThatReachesTheLeader` failed in 4 of 4 runs before, and passed 40 of 40 after.
