# An old copy of a data directory evicted the running node

Found by an independent test. It came from the rule that [only a durable record excludes a process](bug-two-processes-share-a-node-id.md). No release has it.

## Symptom

After a snapshot of node1's disk, node2 was drained and node1 restarted. The snapshot was then started at another address. It exited with
status 3, but node1 restarted as rolled back, or exited too. With node3 down, every shard answered 503.

## Cause

Only a group's probe pins a holder, so node2's record was of node1's earlier process. node2 admitted the copy as its successor, although
the current process answered. The copy probed its old members, which pinned it on node2. node2 then refused node1, and one refusal stops a process.

## Fix

| Rule | Reason |
|---|---|
| While a holder answers, it excludes a process at another address, even if it is not pinned. | Former peers and gateway-only nodes have no current record. |
| Such a holder stops only a process with a higher epoch. An earlier one is admitted once the holder is gone. | The peer may have met the copy first. |
| A probe pins nothing on a node that its group has removed. | A former peer that was down during a move still has the old address. No start-up check counts its answer. |

A first attempt stopped no process for an unpinned holder. A copy that knew only former or absent peers then kept running.

## Cost and limit

The eviction by one member has since been [fixed](copy-detection.md#a-copy-that-evicted-the-running-node).

After a move, every peer that met the previous process refuses the new one until a probe of the old address has failed.
One refusal still stops a process. So a current member of a group can evict a node that it cannot reach when the copy starts, even if other members reach it.
To the member, the copy is the node's successor, and may have passed its check in some group. The member can admit the node again only with a
higher epoch and a new check, which is a restart. If the node ignored the refusal, the two would stay disconnected.
A [peer that has missed its replacement](bug-replaced-peer-evicts-moved-node.md) acts as such a member.

## Tests

`TestFormerPeerDoesNotEvictARunningNodeForItsOldCopy` and `transport.TestUnpinnedHolderExcludesAnotherProcessButStopsOnlyALaterOne`.
