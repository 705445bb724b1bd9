# A former peer restarted a restored node

Found by the simulation, in 1 of 19,000 schedules (seed 2106805): a write after healing got "connection refused". No release has it.

## Cause

A node had changed its address, and its disks were then rolled back. Its current peers admitted it, because they had pinned a process at the new address.
A former peer still had the [record](bug-two-processes-share-a-node-id.md) of a process at the old address, with a newer data directory. It refused the node
at their first contact, a second after `status` said HEALED. The node then restarted within its process, with its replicas marked as rolled back, and cut its running requests.

## Fix

The restart does two things: the node claims to succeed the recorded process, and its replicas count as rolled back in new start-up checks. A node now makes the claim
without a restart if all its replicas have passed their checks, and the refusing peer is in none of their groups. No check relies on such a peer, which the node may never contact.
The peers' rules are unchanged.

A first version also let a member's refusal pass after the checks. But two old copies may confirm each other before the third voter refuses them, so that still restarts the node.
So does a recorded epoch that is not below the node's own, which needs a clock that went back and a record that no current peer has.

## Options

These were rejected by reasoning.

| Option | Objection |
|---|---|
| The node ignores the refusal of a peer that shares no group with it. | A rolled-back node has outdated memberships, and the peer would keep refusing it. |
| A peer admits any process at the map's address. | After a move, the map has the address of the old copy for a while. |
| A peer drops its record when it shares no group with the node. | A probe also pins its sender before the peer has its replica. |

## Tests

`TestFormerPeerDoesNotRestartARestoredNode`, `TestLateRefusalOfAMemberRestartsARestoredNode` and `transport.TestProcessSucceedsOnlyAHolderWithALowerEpoch`.

For a time, the simulation let such a node restart before the writes that must succeed. Those writes come first again. Each moved node must then reach
every other within 10 s, without a restart.
