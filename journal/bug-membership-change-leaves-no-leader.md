# A membership change left a group without a leader for good

**Found by** the simulation, in one of 10,000 schedules (seed 2009560). A drained leader ended a joint configuration, one follower crashed,
and the other was wiped. Two voters and the former leader answered for ten minutes, and `status` said that an election would end the wait within seconds.

## Cause

A change takes effect when it is applied, and only a leader announces a commit. The former leader had applied the change, so it could not campaign.
The follower had the entry but not its commit, so it still needed a majority of the outgoing voters. The former leader refused that vote, since its log was longer.
A learner that misses the commit of its promotion can block a group in the same way.

## Fix

From its second election timeout on, a replica with an uncommitted membership change probes the other members. If its log has the entry that one of them
has applied, it commits up to that entry. The probe and its answer are those of the start-up check.

Rejected: a retiring member that votes regardless of its log. That needs a new safety argument, and does not help the learner.

## Tests

`multiraft.TestVotersElectALeaderAfterMissingTheCommitOfAMembershipChange` failed in 10 of 10 runs without the fix, and passed 100 with it.
