# Three disk procedures left a node unable to start, or its disks failed

Found by independent tests of the storage layer and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The first `--body-dir` on a full volume ended the start. | `mounts.json` was written past the ballast. | That write releases ballast too. | `TestFirstBodyDirectoryCanBeAddedOnAFullVolume` |
| A node refused to start without its drained default directory. | The drain returned before the empty segments were unlinked. | It waits for that. | `TestDrainReturnsOnceTheDiskHasNoSegment` |
| Two disks at each other's paths stayed failed, and `verify` called their copies corrupt. | Each directory kept its claim to the disk that had left it. Any label counted as proof that an absent file was lost. | A directory that did not find its disk yields the claim, and the label must name the disk. | `TestExchangedDisksReturnToService` |

A drain now takes as long as the freeing of its space. A drained default directory that still has a corrupt copy blocks
the start as before, until repair has replaced that copy.
