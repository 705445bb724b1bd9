# `wait-healed --moves` returned before the moves to a new node

**Found by** one failure of `TestLocalClusterCommands/growth` in a full run on a busy machine: the fourth node had no replica when the wait ended.

**Cause,** by reading. The status counts the moves that the planner would start. The planner starts none while a node has no recorded capacity, and the control leader
records it in a round of reports that it may delay. The splits ended in that interval, so nothing seemed to be left.

**Fix.** The status plans with the capacities in the nodes' reports. Counting one waiting move for each such node was simpler, but is false for a node that gets none.

**Test.** `TestMovesWaitForANewNodeWhoseCapacityIsNotRecorded`.
