# A former peer restarts a restored node

Open. Found by the simulation, in 1 of 19,000 schedules (seed 2106805): a write after healing got "connection refused".

## Cause

A node had changed its address, and its disks were then rolled back. Its current peers admitted it, because they had pinned a process at the new address.
A former peer still had the [record](bug-two-processes-share-a-node-id.md) of a process at the old address, with a newer data directory. It refused the node
at their first contact, a second after `status` said HEALED. The node then restarted within its process, with a higher epoch and its replicas marked as rolled back.

The restart cuts the node's running requests. The peer admits it afterwards.

## Options

These were rejected by reasoning; none was built.

| Option | Objection |
|---|---|
| The node ignores the refusal of a peer that shares no group with it. | A rolled-back node has outdated memberships, and the peer would keep refusing it. |
| A peer admits any process at the map's address. | After a move, the map has the address of the old copy for a while. |
| A peer drops its record when it shares no group with the node. | A probe also pins its sender before the peer has its replica. This may work with more state, and needs a check in `test/startupmodel` first. |

## Tests

`TestKnownIssueFormerPeerRestartsARestoredNode` is expected to fail.

After healing, the simulation now requires each node with a changed address and damaged metadata to reach every other within 10 s. If that restarts it, the cluster must heal
again within the original bound. Every write after that must still succeed.
