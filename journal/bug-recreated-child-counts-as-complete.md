# A recreated child counted as complete, and waited behind its sibling

Found by an independent test of splits and recoveries.

## Symptoms

Two voters were destroyed, and the third had its current bodies with metadata from before several splits. `cluster recover --recreate` made empty children.

| Symptom | Cause |
|---|---|
| 4 to 11 of 48 objects that nobody had deleted were lost. | Compaction had rewritten their bodies in the child's space on the survivor. The empty child was settled on other nodes, and its voters had every body that they referred to, which was none. So the survivor deleted the bodies as moved. |
| A child answered 503, as did every listing, until an object of another shard was written off. `status` called it healed. | The parent refilled one child, and went on only when that had every body. A deleted object that the recovery brought back had none. |

## Fix

A replica of a published child that has no range is not complete, and reports why. Its placement therefore does not settle, no former holder deletes its bodies,
no ancestor deletes what it may inherit, and `status` shows it as unavailable. The range is read before the ReadIndex, so that the index covers the imported rows.

Suspending the orphan deletion of every recreated child was the other option. It needs an operator to end it, keeps the space of deleted objects meanwhile, and leaves the health wrong.

While a serving child waits or does not answer, the parent now refills its siblings. After a recovery, several children of one parent can so be `inheriting` together. They finish in the order of their age.

## Tests

`TestRecreatedChildIsNotCompleteBeforeItHasItsRows` and `TestLostChunkOfOneChildKeepsNoSiblingFromItsRows` each failed in eight of eight runs without the fix. The bodies were lost in one of those, where the recovery placed a child off the survivor.
The second test at first failed in 2 of 50 runs with the fix too: a child that was recreated on the survivor linked the punched body from the old index, and finished before anything read it.
