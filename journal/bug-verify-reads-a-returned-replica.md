# `verify` takes a new learner for the former voter

**Found by** an independent test of the fix that lets `verify` follow moves. A drain and its cancellation overlapped the run. It exited with 1 in 15 of 425 runs, with up to 133
missing copies, and in none of 229 that overlapped only one of the two.

**Cause,** from the code. A cursor names a node and a shard, but no replica. So it reads the node's new learner, and `followMoves` keeps its failure because that node is a voter again.

**Open.** No fix was tried. A cursor could name its replica, discard a page from another one and start again. A replica that a salvage replaced must still be reported.

**Test.** `test/knownissues/verify_fails_when_a_replica_returns.py`.
