# Start-up check

## Problem

- A node was stopped, copied and run with another runtime directory. With the copy and the first directory back, it
  started without a check, and 20 of 20 acknowledged writes were lost. A marker proves only that the disk holds the end of
  the history that this marker observed.
- With one node down, a clean reboot of another stopped their shards.
- With every disk restored and no reboot, no group elected a leader, and `cluster recover` found nothing to do.

## Options

| Option | Verdict |
|---|---|
| The full check at every start | A crash while another node is down would stop the shard. |
| One lineage for each node, recorded by the control group | Shards could not restart without the control group. |
| One lineage for each replica, recorded by the other members | Chosen. It costs a round trip at each start, and a round trip and a peer's sync in a full check. Neither was timed. |
| A token that is deposited with its holder | Unnecessary. The holder's record of the lineage is the token, and consuming it is the same compare-and-swap. |
| A token at every clean stop | A restart would then depend on one voter, where the marker works with either. So a token is left only if a voter is absent. |
| Both the marker and the token stay usable | Unsafe: a start that the other voter confirms leaves the token usable for a copy of the disk. |
| A command that clears the rolled-back flag | `cluster recover` already keeps version IDs and map versions from being reused. It only had to stop counting rolled-back voters. |

## Wrong guesses

- A full check first dropped the replica's records, since they may be as old as the disk. A crashed peer could then not be
  confirmed, and `multiraft.TestOperatorSkipsAbsentVoter` failed. An answer now carries its sender's lineage instead.
- A start skipped one sync count, so that a copy with an unmarked sync could never match. The model found no violation
  without the skip, because the start's own sync uses up that count.
- "A holder that is past its own check may confirm a token" is not enough when two disks are restored together. The model
  found a loss in 24 steps: the holder records a new lineage before it has used its own token, and its copy then passes as
  current without that record. A token now names the holder's lineage, which every start without a marker changes.
- Two nodes that stopped together left tokens with each other, and each then waited for the other. A stopping node is no holder.

## An obsolete membership

One simulated schedule had two leaders in one term. Voter A was isolated while B and C replaced it, and later B left the
group too. C was then restored to the first membership. It counted B's empty answer and A's old one, and elected a leader
with A. The released check has the same fault. `multiraft.TestRestoredVoterElectsNoLeaderInAnObsoleteMembership` has three cases:

| B | What exposes the old membership |
|---|---|
| destroyed its replica | its answer names the destroyed generation |
| was removed from the cluster | the map that says so also has the new placement |
| was wiped | its successor answers with the placement from its map |

## The model

`test/startupmodel` explores six sets of faults breadth first. It has three voters and no membership changes, so it could
not have found the obsolete membership.

| Run | States | Time |
|---|---|---|
| `go test ./test/startupmodel` | 0.8 million, and a counterexample for each of 12 removed rules | 10 s |
| `-run Reachable -model.extra-stops 1` | 19.8 million | 150 s |

With the confirmation removed from the real code, 3 of 100 simulated schedules fail.

## Readiness

`/readyz` fails while a voter of the node is in its check. A learner does not count, or every rebalancing would take nodes
out of a load balancer. Nor does a missing leader, which would take out all of them. Peers do not connect through
readiness, so a cluster that starts cannot wait for itself. At first, after a power cut that one node did not survive,
no node that shared a shard with it was ready; see [version-2-review](version-2-review.md).
