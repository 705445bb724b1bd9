# A recovery mixed the histories of unrelated groups

**Found by** a code review of [an earlier fix](bug-recovery-after-a-move-mixes-histories.md). With two diverged shards on different nodes, `cluster recover`
could keep the original history in one and the restored history in the other, so that both lost objects.

## Cause

Only common nodes relate the sides of two groups. Without one, the plan assumed that both majorities had the same history.
It also guessed in a group whose logs show no sides, if no member was known to have the selected history.

## Fix

The plan is refused unless every survivor of a diverged group is known to have the selected history. `--keep-history-of` names the nodes
that have it. A named member continues its group, and gives its side to the related groups.

| Option | Verdict |
|---|---|
| Refuse, and let the operator stop the nodes of the other history | The recovery would remove them for good, and other groups would lose their majority. |
| Relate the groups by the times of their last entries | Clocks decide nothing about safety, and both histories can run at once. |
| Relate them by their nodes' map versions | Every node receives the newest map of either history. |

## Cost and limit

Some recoveries take a second command, and the operator must know which nodes were restored.
Logs with equal terms and indexes count as one side, even if their entries differ. Named nodes override that.

## Tests

`health.TestRecoveryOfUnrelatedGroupsRequiresNamedNodes`, `TestRecoveryOfUnrelatedGroupsKeepsTheNamedHistory`. Three cases of
`health.TestRecoverySelectsTheSameSideOfEveryDivergedGroup` expected the guess, and now expect the refusal.
