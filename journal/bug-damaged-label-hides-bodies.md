# A disk with a damaged or rewritten label was not indexed

An independent test of the operator's tools found the first case. The others were leads from a test of the storage layer, and package tests confirmed them.

| Case | Effect | Cause | Fix |
|---|---|---|---|
| Release 0.2.0 starts once with an empty data directory, and writes its node ID and no cluster into the label | This release fetched every body again, beside the intact segments. | The segments' names supplied the cluster only if the label named another node. | They always do. Without a map, such a disk awaits the join. |
| A bad sector in the label, and new metadata | The disk stayed `failed` and served nothing. | Only a segment that the metadata knew could show that the disk reads other data. | A segment that names its owner does too. |
| No intact label on a read-only disk | The same, for the disk that an operator mounts to salvage objects. | The failed write of a new label ended the attachment. | A disk with segments is indexed all the same, and stays out of service. |
| `umount --lazy` of the data volume, with the default body directory and no entry in fstab | The node created `bodies` in the empty mount point and refilled it there, under `HEALED`. | Only directories of `--body-dir` had a recorded mount point. | A directory inside `--data-dir` counts as not mounted while that path names another directory than at the start. |

Taking only the cluster from the names would have been a loss in the first case: the label made the disk the node's own, so a node that then joined
another cluster would have deleted those bodies as orphans.

**Tests.** `internal/storage/chunkstore/label_test.go` and `TestBodyDirectoryIsNotCreatedInPlaceOfAnUnmountedDataDirectory`.
