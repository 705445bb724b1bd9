# The rebuild of a slot kept a target that was down

Found by an independent test of the core. A holder was removed, and the target of its rebuild crashed. The stripes lacked a fragment and the shard coded nothing for the 150 s of the test,
although another node was spare. It would have lasted for `replace-after`.

The holder planner ended a move only if its target was lost or full. It lacked the replica planner's rule for a target that has been down for 30 s.

It now gets the same list of nodes. A planned move to one of them is canceled, because it stops new stripes too. A rebuild changes its target only if another exists:
canceling it would gain nothing, and the target may return with most of the fragments. On nine processes, the slot was complete 33 s after the crash.
The cost is that a target which returns later has received its fragments in vain.

The tests are `TestRebuildOfASlotGetsAnotherTargetAfterACrash` and `TestMovesLeaveAStalledTarget`.
