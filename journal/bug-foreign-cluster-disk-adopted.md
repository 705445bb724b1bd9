# A new cluster deleted the bodies on another cluster's disks

Found by an independent test of the operator's tools.

## Symptom

Six nodes started with empty data directories and their usual body disks, and `cluster init` was repeated. The new cluster
deleted the bodies that it did not reference, so the original one had lost objects although its metadata was intact.

## Cause

New metadata adopted every disk whose label had the node's name. The label named no cluster.

## Fix

The label has an optional cluster ID, which a running node adds within two seconds of joining. A node modifies a disk of an
earlier incarnation only with evidence that it is of the same cluster: that ID, or, for a label of an earlier release, a
node ID that the map knows. A disk without an ID and without segments needs none.

A node without a map indexes such a disk and changes nothing on it. It still reports the disk's space and bodies, because
the control leader decides at the join whether the node takes its shards back. Another cluster's disk is refused. A disk
without evidence serves reads only, so it is a source for repair.

`cluster init` is refused if a seed has such a disk. Without that, the first version of the fix created a cluster that had no
usable disk, and the command waited until its timeout.

Trusting every disk whose segments the metadata knows was rejected: indexing a disk to serve its reads would make it known.

## A disk without a label

A directory with segments but no intact label was still adopted, as the repair of a damaged label. That now takes a segment that the metadata knows, as
it already did for a bad sector in the label. Otherwise the disk stays out of service and is not indexed, and `cluster init` is refused.
Three real nodes without labels refused a new cluster, left their files unchanged, and healed with their own metadata.

**Cost.** A disk that loses its label and its metadata during one downtime needs an operator, and serves no read until then. An interrupted wipe can leave that state.
A running node rewrites a damaged label within seconds.

| Option | Why not |
|---|---|
| Index the disk to serve its reads | Its segments would then be known. |
| Rename the segments and use the disk | That modifies another cluster's disk, and may leave no space for the rebuild. |
| Put the cluster's ID into each segment | It changes the format, and existing segments have none. |

**What remains.** A node indexes a labeled disk before it has a map, and one with an earlier release's label to serve its reads. If that label is lost afterwards, the
segments are known. A fix needs a durable row for each disk that is indexed but not adopted, and was not tried.
`chunkstore.TestKnownIssueAnotherClusterAdoptsAnIndexedDiskWithoutItsLabel` shows the adoption. The deletion that follows is read from the code.

## Tests

`internal/chunkstore/ownership_test.go`, and `TestInitIsRefusedOnTheDisksOfAnotherCluster`.
