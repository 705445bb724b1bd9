# Two moved nodes refused each other for good

Found by the simulation (seed 2302857, 2 of 150 runs). No release has it.

## Symptom

Several nodes restarted at new addresses. `status` said HEALED, but two of them never connected again: a PUT timed out, or `verify` failed.
The errors alternated between a dial of the old address and "another process holds the node ID".

## Cause

Each had a [record](bug-two-processes-share-a-node-id.md) of the other's previous process, and refused the new one before it suspected the old address.
From then on, each hello carried a `Refusal`, which only the admission of the other process deletes. The receiver saw that it was obsolete and did not stop,
but it still ended the handshake before it had considered the sender. So neither was ever admitted.

## Fix

An acceptor ignores an obsolete `Refusal` and goes on to admit the dialer. A dialer still fails on one, because the acceptor has closed that connection.

The dials of the old address were a wrong lead: failed dials take all known addresses in turn.

## Test

`transport.TestTwoMovedNodesAdmitEachOther`.
