# A restored majority assigned a child's ID again

**Found by** the recovery simulation: seed 9 lost objects from before the fork in 1 of 7 runs. The case [was known](bug-splits-and-rebuilt-indexes.md#two-histories-with-one-child-id)
and accepted as outside the fault model, but the simulation draws it, so it could also fail any run of CI.

**Symptom.** One history split shard 1 into child 9. Two voters then returned to memory images, ran alone, and split shard 8 into child 9.
The recovery kept the second child, while shard 1 continued the first history and had removed its child's rows.

**Cause.** A split is refused while a node of its shard is down, but the restored map still listed the absent nodes as up.

| Option | Result |
|---|---|
| IDs that differ between histories | Rejected again. An ID is an index into the map, and names body spaces. |
| No splits in the simulation's fork | Rejected. It hides the loss. |
| Every node of the cluster confirms the map first | Rejected. Among 1,000 nodes one is always down. |
| The shard's nodes and the control group's confirm the map first | Chosen. |

**Fix.** An absent node refuses the split, and one with the other history detects the fork. Both histories can now assign one ID only if every control node
and every node of a shard are restored together. The cost is one round trip for each request, and no split while a control node is down.
The sorting of a child's first voters served only two children with one ID on an intact node, and is removed.

**Test.** `TestRestoredMajorityAssignsNoChildIDAgain` replaces the test of those two children, which can no longer be set up.

**A fault of the model, found beside it.** In 1 of 240 schedules, a revocation was acknowledged by a stopping node, and its response arrived 0.6 ms after the model had
dropped the changes that the images lack. The model now waits 100 ms for such responses, while the nodes are off.
