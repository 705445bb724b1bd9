# Each version of the map has a hash

## Problem

[Epochs](bug-forked-cluster-map.md) told two histories of the map apart only if a new leader, or a new hour, began one of them. A leader that returned to a memory image kept its term,
so its changes reused both the versions and the epoch, and a node took them as the successors of changes that they lacked. An expected-to-fail unit test showed that.

A digest for each version had been rejected, because "a node that is far behind could not be placed without an unbounded list". That assumed that the list is part of the distributed map.

## Decision

From cluster version 4, apply sets `Map.Hash` to the first 8 bytes of SHA-256 over the previous version, its hash and the log entry. The hashes are rows beside the map.

| Holder | Hashes |
|---|---|
| A control replica | all, at 16 bytes of memory and one row each |
| Every node | the last 4,096 |
| A delta | those from the receiver's version on; a whole map has the last 4,096 |

| Option | Verdict |
|---|---|
| Only control replicas keep hashes, and nodes check chains of deltas | Deltas are in memory. After a restart of all nodes, none could prove its map to a peer, and that is when a recovery has to order the maps without a control group. |
| The recent hashes as a field of the map | Each apply would copy 4,096 entries, and each export would carry them. |
| Hash the delta instead of the entry | Its encoding belongs to a release, and two releases must compute one hash. |

A link covers the versions up to the next link. So an epoch of version 3 is a link whose hash is the epoch's ID, and the upgrade converts the epochs instead of starting without a past.
A recovery's link starts directly after the map that it continues, not at its own version, which is 2^32 higher. Otherwise a discarded change in the last epoch would count as an ancestor.

The code that maintains epochs stays in `internal/control/version3.go`, because the log entries of version 3 must keep their effect.

## What changes for access keys

A shard's leader refused a missing key only if its map descended from the gateway's, which needed the epochs in every map. It now refuses if its version is as high. During a fork that can be a 403 for a key of the other history.

## Limits

- The memory image still loses the changes. The fork is found when a node with the lost map reaches the leader.
- A node that is over 4,096 versions behind takes a map only from a control replica.
- A control group that a recovery continues from another node's map keeps its older hashes only if they reach that node's first one. It assumes that still older maps are ancestors.

## Tests

`control.TestBranchesOfOneTermAreAFork`, `control.TestMapIsContinuedOnlyByItsDescendants` over a random tree of 120 maps across the upgrade, `control.TestControlReplicaComparesMapsThatAreOlderThanANodesChain`.
The simulation requires one hash for each version, and no report of a fork.
