# A repeated recovery selected the other history

**Found by** an independent test of the operator's tools. `cluster recover` was interrupted after the control group's step. Its repetition chose the other history
in all eight shards, so all 110 objects of both histories got 404.

## Cause

The selection summed the applied entries of the groups that were still diverged, and was stored nowhere. Without the recovered groups, the sign of the sum changed.

## Fix

Before its first change, a recovery marks the survivor of every diverged group in that replica's check row. A later plan follows the marks, which end with the recovery of their group.
The call goes only to a replica that reports a divergence, which no earlier release does.

| Option | Verdict |
|---|---|
| Order the steps so that the sum keeps its sign | Groups with equal logs take their side from other groups, and lose it when those are recovered. |
| Name the history in the printed command | A second dry run would print the other one. |
| Store it in the cluster map | It needs a control command to clear it, and a stale value would decide the next divergence. |

## Tests

`TestRepeatedRecoveryKeepsTheHistoryThatItSelected`, which also cuts the power between the two runs.
