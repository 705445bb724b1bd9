# A drain ended before a split published its child on the node

**Found by** an independent test of the operator's commands.

**Symptom.** A split's copy outlasted the drains of two followers. Each drain said "safe to remove", and the child was then published on both nodes. With those switched off, 11 of 20 reads failed.

**Cause.** A drain counted only the shards that serve, and the split compares the nodes of parent and child only before its copy.

**Fix.** A pending child counts as a moving replica of each of its nodes. So the drain and `node remove` wait until it is abandoned, or published and moved.
Abandoning the split in the control group would end the drain sooner, but discard a finished copy, and has to undo a cut.

**Test.** `placement.TestNodeOfAPendingChildIsNotSafeToRemove`.
