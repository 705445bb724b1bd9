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

A directory that had segments but no intact label was still adopted, as the repair of a damaged label. From cluster version 4 on,
each segment [names its owner](segments-name-their-owner.md), which closes that.

## A failed attempt for disks without a label

Commit fb08878 refused such a disk unless the metadata knew one of its segments. An independent test of wipes then emptied the directories of a running node under load and
restarted it. Its writer had created new segments without a label, so the disk was refused and the node never rebuilt, in seven of seven runs. So did a loss of the label
together with the manifest, or files that were truncated to zero bytes. The commit was reverted: a wipe is an ordinary fault, while the bug takes a foreign disk and a lost label.
`TestWipedNodeUsesItsDiskWithSegmentsButNoLabel` keeps that behaviour.

| Option | Why not |
|---|---|
| Check the label before each new segment | It covers the running writer, but not an interrupted wipe. |
| Rename the segments and use the disk | That modifies another cluster's disk, and may leave no space for the rebuild. |
| Put the cluster's ID into each segment | It changes the format, and existing segments have none. |

## Tests

`internal/storage/chunkstore/ownership_test.go`, and `TestInitIsRefusedOnTheDisksOfAnotherCluster`.
