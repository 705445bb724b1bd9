# A peer refused a restored node forever

Found by the simulation's [check that moved nodes reach all others](bug-former-peer-restarts-restored-node.md), in 1 of 69 runs of seed 2106805.
`status` said HEALED while two nodes could not connect. No release has it.

## Cause

The peer had pinned a process at the node's old address, and then admitted its successor at a new one without a pin. The node's disks were rolled back.
The pin excluded the next process, but the refusal named the successor. A process may replace one at its own address, so it ignored the refusal and never took a higher epoch.

## Fix

In that case the refusal names the pinned process. The node restarts once, with its replicas marked as rolled back, and is admitted.

## Tests

`transport.TestRefusalNamesThePinnedHolderInsteadOfItsEndedSuccessor`.
