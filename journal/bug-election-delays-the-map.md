# An election delayed the cluster map by 50 ms

**Found by** a repeated run of `TestRebuildTimelineHasNoIdleWait`, which failed once in about 1,600 runs: the plan of a rebuild reached the last node after 37 ms instead of under 20.

**Cause.** A control voter checks every 500 ms whether its replica has a leader. If a check fell into the election after the leader's wipe, the voter declared itself disconnected and ended its children's polls.
A child that found no connected upstream slept for 50 ms, just as the new leader committed the plan. Shifting the wipe in steps of 4 ms reproduced it at one of 125 offsets.

**Fix.** A connected voter waits up to 300 ms for a leader before it disconnects. A shorter backoff would only have narrowed the window, and sends more polls during a real outage.

**Cost.** A voter that has lost only its own link to the leader turns to another voter 300 ms later.

**Tests.** `control.TestElectionDoesNotDisconnectTheDistributionTree` puts an election at each phase of the check. `TestControlVoterWithoutAQuorumIsDisconnected` is its counterpart.
