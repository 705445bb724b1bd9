# The procedure for replicas that differ could wait for ever

**Found by** an independent test of the operator's tools, with a row deleted from a leader's database. Step 1 said to stop any rejected node and wait until the
kept one leads. If the other rejected node led, that never happened.

**Cause.** Only the operator knows which state to keep. A leader with a mismatch hands over only to a voter without one, or if it is itself a copy.

**Fix.** The step now stops the rejected leader. If the other rejected node wins the election, that one is stopped and the first started, whose log is then too short to win.
Repeating the step was tried first, but each stop can hand the leadership to the other rejected node. Its test had passed only because a short log made
snapshots replace their states, which [no longer happens](bug-outage-decides-a-mismatch.md). Rotating the leadership by itself was rejected:
the leader could change between the operator's check and the rebuild, which would then copy a rejected state.

A later test on the real programs lost nothing in 11 runs. In two of its eight interrupted runs, the kept node restarted between the steps, so the rebuilt node
copied a rejected state and the 503s outlasted both rounds. Two more rounds healed the run that was continued. The procedure now says to start again.

**Test.** `TestOperatorCanKeepAnyOfThreeStates` follows the steps for each of three different states.
