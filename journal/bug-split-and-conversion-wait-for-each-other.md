# A split and the conversion after a removal waited for each other

Found by an independent test of the core. Nine nodes had the code 5+4. A holder died, its shard was split, and the node was removed. Both shards stayed one fragment short for the 620 s
of the test, and coded nothing. Without the split, they were healed as 4+4 within seconds.

The split waited for every holder of the child, and no node could take the removed one's slot. The conversion to a smaller code, which ends that slot, waits for the split.

| Option | Result |
|---|---|
| Convert in the unfinished child | The parent's stripes would stay short until the whole child is converted, and the split would still wait if no smaller code fits. |
| Skip every holder that is gone | The successor of a wiped node may have its fragments, and should link them first. |
| Skip a holder that is gone, if its slot has no incoming holder and its code no longer fits | Chosen. It has nothing to link. |

The test is `TestSplitEndsWithoutARemovedHolderThatNoNodeCanReplace`.
