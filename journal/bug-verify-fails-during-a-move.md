# `verify` failed while a leader moved

**Found by** the upgrade test under load, once.

**Symptom.** `verify` exited with 1 and "no leader of group 1 compared its replicas" on a healed cluster, during a rebalance.

**Cause.** A step of the verification asked only the hosts in the map of its start, three times within 400 ms. The new leader was not among them.

**Fix.** Each attempt takes the newest placement, and attempts continue for the election timeout of 5 s. Copies of bodies already followed their moves.

**Cost.** A group without a leader fails after 5 s instead of 0.4 s.

**Test.** `TestVerifyComparesAShardWhoseLeaderMovesDuringAStep`. In the upgrade test, the failed command ran on a node of 1d27b62, which keeps the fault.
That step now waits for the end of the rebalance just before it verifies, so its writes and reads still overlap the moves.
