# The procedure for a wrong data directory lost writes

Found by an independent test of [that procedure's fix](bug-replaced-metadata-unusable.md).

## Cause

- Three nodes had healed in wrong directories. The manual said to correct every such node, which put all three back to an old state at once: 100 of 100 later objects were lost.
- Under `hold-upgrade` at cluster version 1, the plan omitted intact quarantined replicas and printed `--recreate`.

## Fix

The manual corrects one node at a time, and the plan says where later writes may be. No node can check that: it cannot know of a
directory that it was not given, and the other copies went back with it.

At version 1, the recovery asks the upgraded nodes for their quarantined replicas, and is refused if it would need one.

## Tests

`process.TestRecoveryAtVersion1RecreatesNoShardThatANodeStillHolds`. The first script's control is the new procedure, and loses nothing.
