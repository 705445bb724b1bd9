# Segments name their owner, and are opened through a directory handle

## Problem

One label file identified a whole disk, and every file was opened by its path. That had three results:

- [A disk that lost its label was adopted](bug-foreign-cluster-disk-adopted.md) by any cluster, which then deleted its bodies as orphans.
- [A disk that was mounted over a running node](bug-writer-modifies-a-foreign-disk.md) got new segments until the next check.
- [A hung disk could be replaced only by a restart](bug-returns-that-need-an-operator.md), since a pending call could reach the next disk.

## Where the owner goes

| Option | Result |
|---|---|
| In each segment's header | Needs a read of each file, cannot be added to existing segments, and is lost when a file is truncated to zero bytes. |
| A subdirectory for each owner | A running writer would have to create it again after a wipe. |
| **In the file name** | The listing that each attachment already makes supplies it. Existing files take one rename. |

The name has the cluster ID and a hash of the node's name. The node ID would not do, because a wiped node keeps its disks. The name itself
may have any length and characters.

A directory without a label gets one *inferred* from the names, which then takes the same checks as a real one. The wipe that broke
the first attempt passes, because the segments that a writer creates in an emptied directory have its own name.

## Traps

| Trap | Remedy |
|---|---|
| Old names have no owner. Writing a label beside them would vouch for them at the next start. | Such a directory gets no label and only serves reads, unless the catalog knows one of its segments. |
| Indexing that directory for reads makes the catalog know them. | `tableUnowned` lists the disks that were indexed without the right to modify them. It is the one new row that can exist below version 4: between the start of a wiped node and its join. Earlier releases do not read it. |
| At version 3 the wipe still leaves old names without a label. | They are adopted as before until the map reaches version 4. |
| A label gets its cluster up to 2 s after the join. A wiped node without a map then took its own segments for foreign ones, and served none until it had joined. | The names supply the cluster. A unit test had shown this, and I wrongly took its state for impossible; it came back as a guard whose removal no longer failed its test. |
| A read can be overtaken by the rename, and would report the file as lost. | No row stores the name. An absent file is looked up under its other name, which also covers a power loss and an old disk image. |
| A writer checks after each batch that its name still refers to its file. | Only segments without a writer are renamed. |
| Renaming at start-up would take time proportional to the segments. | The periodic check renames the 64 files that it examines: a disk with 20,000 segments takes about ten minutes. |
| A handle keeps writing to a directory that was mounted over or renamed. | The check compares its device and inode with the path's. Bodies that were written meanwhile are on the node's own disk, and are repaired like its others. |
| A handle blocks an unmount. | It is closed within 2 s after the disk leaves service, and between the maintenance rounds of a drained disk. Reads then open the path, which is harmless. |
| A hung disk can return as another device while a write to it is pending. | Its disk ID stays out of service until those calls return. Any other disk is accepted. |

The simulated file system decided the two directory entries of a rename independently at a power loss, so a segment could lose both names.
Real file systems rename atomically, and it now draws one outcome for both.

## What remains

A cloned cluster has the same cluster ID and node names, so it accepts the original's disks, and deletes the bodies that it does not refer to.
A clone that starts with such a disk has the same bytes as a cluster whose metadata was restored beside its current body disks, which must use them.
A token in the label that each detected copy draws anew was considered, and not built: it misses that case and every clone from volume snapshots, and it refuses
the node's own disk if that was absent at the copy's first start. A clone needs a command that gives it another cluster ID.

The probe of a hung directory is one `stat` of its path.
If that hangs too, as it can on a network or FUSE file system, the directory still needs a restart.

## Tests

`internal/storage/chunkstore/foreign_test.go`, and the simulation's fault "foreign body disk".
