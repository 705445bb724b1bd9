# Some returns of a node needed an operator

Found by the simulation and by code review; an independent test of the operator's tools reached the first case by one
start with a wrong `--data-dir`.

## Metadata and bodies of different incarnations: fixed

The node refused the disk of its later incarnation as foreign, and so never learned that it had been replaced. It now
[accepts every disk with its name and cluster](bug-returned-body-disk-refused.md). The simulated operator no longer empties
such a disk, so every schedule with that combination must heal by itself.

Tests: `TestMetadataOfAnEarlierIncarnationAcceptsTheDisksOfALaterOne` and
`TestNodeRejoinsWithTheMetadataOfOneIncarnationAndTheDisksOfAnother`.

## An empty node at a new address: not changed

It still needs `kavrel node remove`. The cluster sees the same messages whether the holder of the name is lost, or is cut
off while a second machine has its name by mistake. Replacing the holder makes it gone, and a start-up check skips a gone
voter. In the second case, that lets a restored voter elect a leader without an acknowledged write. A timeout cannot tell
the two apart. With a spare node, `replace-after` heals the shards anyway.

## A disk whose I/O never returns: fixed

Its bodies are repaired onto other disks or nodes without an operator. Only the reuse of its directory needed a restart,
because a call that is still pending could create, rename or remove a file by its path on the next disk.
Calls now go [through a directory handle](segments-name-their-owner.md), so another disk can take the path.
