# A recovery after a move mixed two histories

**Found by** an independent test of the operator's tools. A fourth node was added between the copy and the restore of two nodes. The recovery kept one history
in eight shards and the other in eight, so 387 of 800 and 48 of 100 objects got 404.

## Cause

The sides were named majority and minority by each group's newest membership. Where the added node had replaced a restored one, the original history was the majority; elsewhere it was the minority.

## Fix

The plan joins the sides of groups by their common nodes before it sums their entries.
Sets of diverged groups without any common node [need the operator's choice](bug-recovery-mixes-unrelated-groups.md).

## Tests

Two cases of `health.TestRecoverySelectsTheSameSideOfEveryDivergedGroup`.
