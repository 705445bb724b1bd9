# A replaced peer that started with an old copy evicted the moved node

Fixed for a replaced peer, and open for one that is still a voter. Found by an independent test, in the [fix for former peers](bug-old-copy-evicts-running-node.md). No release has it.

## Symptom

node2 was down and its replicas were rebuilt elsewhere. node1 moved with a copy of its directory. Then node2 and node1's old machine started
together. The moved node1 exited with status 3 or restarted as rolled back. With node3 down, every GET got 503.

## Cause

node2 did not know of its replacement yet, so it pinned the copy when it answered its probe. It then refused the moved node, and one refusal stops a process.

## A fix that was undone

One process is an outdated copy of another if it started on an older state of the directory, or later on the same state. Their epochs show that.

| Rule | Reason |
|---|---|
| The pin of an outdated copy does not count against the process at the address in the cluster map. | The peer must work with the running node again, also after either restarts. |
| That process does not stop for a refusal that names its outdated copy, if the peer's map is older than its own. | The first rule applies once the peer has the map. |
| A peer's record of a successor keeps the higher previous epoch. | A disk that is restored in place would otherwise let a replaced process return. |

Neither condition suffices alone. A stale map has the old copy's address, and a slow clock gives the old copy the earlier start.
The outdated copy cannot replace the other process in turn, so records still change in one direction, as the start-up model requires.

| Option | Why not |
|---|---|
| Ignore a refusal from a peer that shares no group | An old copy decides that by its stale map. The peer would also refuse the running node for good. |
| Ignore a refusal while a majority admits the process | Old copies of two nodes are a majority for each other. |
| Pin nothing until the control group has confirmed the map | After a power loss, that group needs the pins to elect a leader. |

These rules ended the symptom in 4 of 4 runs. But a peer then admitted an old copy in place of an unreachable moved node if the copy's clock shows a time before
the move, the moved node has never restarted, and the peer stopped between its answer to that node's probe and the map with the new address.
Two processes could then act as one voter and lose writes, which is worse than the outage.

## The fix

The old directory had a token or a marker, so it probed with its lineage from the start, and a probe with a lineage pins its sender. The replaced peer could never have confirmed it.
Now every restarted replica first probes without one, as a full check already did. It claims its node ID once the nodes that have answered would suffice to confirm it: a majority, and each holder of its token.
Those that have pinned the moved node do not answer, and one of them is in each such set. No rule for admitting a process has changed, so the pins exclude what they did.
It costs each replica one round trip at a start.

Sending the lineage only to a token's holders would end the reported case for nothing, but not that of a marker in a group of five.

## What remains

The moved node may not have passed its check in one of its shards, because a voter has been down since before the move. That voter can confirm the old directory by its marker, and the two are a majority of that shard.
One of the two processes must then stop, and it can be the moved one. This takes a move against the advice of `node ok-to-stop`, and an old machine that starts its server again without a reboot.

## Tests

`TestReplacedPeerThatStartsWithAnOldDirectoryDoesNotEvictTheMovedNode` has the token and the marker.
`TestKnownIssueVoterThatMissedAMoveEvictsTheMovedNodeForItsOldDirectory` is expected to fail.
`transport.TestPinExcludesAnOutdatedCopyAfterItsHolderHasEnded` has the four refusals that hold with and without the undone rule.
