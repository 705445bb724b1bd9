# Two branches of the cluster map were compared by version

**Found by** independent tests of [the stop of a restored control group](bug-restored-control-group-is-ignored.md) and of its two patches
([1](bug-removed-node-stops-control-group.md), [2](bug-late-map-after-a-restore.md)).

**Symptom.** A majority of the control group was restored unnoticed, the cluster went on, and a node with the lost map returned. If its version was higher,
the others took that map: a revoked key worked, the recovery discarded new buckets, and its `--recreate` lost the shards of added nodes. If it was lower,
the node applied deltas to the wrong map. A removed node that resumed kept serving.

**Cause.** A version identifies a map only while no version is assigned twice.

## Fix

From cluster version 3 on:

- The map lists its epochs. The first change of each term, or after an hour, starts one with a random ID. Version and epoch identify a map and its ancestors.
- A node installs only a descendant of its map, or the result of a recovery. A recovery does not replace an epoch that began after it.
  [That comparison of clocks is gone](bug-clocks-order-map-branches.md).
- The leader stops the group for a map that it does not cover, and tells a gone node with such a map to exit. A node on another branch than the control group
  answers S3 requests with 503.
- The recovery plans with the nodes of all branches, and merges them into that of the surviving control replica. The map records the version at which each bucket
  and key last changed, which tells a creation in one branch from a deletion in the other. The plan names each change that the merge drops.

The heuristics of both patches are removed. Below version 3 the group no longer stops, as in the releases, because the stop alone did more harm than the bug.

**Cost.** A map holds up to 4,096 epochs and about as many changes, some 200 KB, and [now one change for each record](bug-merge-drops-changes.md). If control voters of both histories have stopped, every node that
sees both answers 503 until the recovery. Builds of main without epochs cannot run beside this one at version 3; their data opens.

| Option | Verdict |
|---|---|
| Keep the group running, and only fence the late node | The revocations of its branch would stay without effect, and nothing would force a recovery. |
| Apply every deletion of a bucket and removal of a node | The restored shards may have new objects in that bucket, and the restored node their only copies. |
| A digest for each version | A node that is far behind could not be placed without an unbounded list. |

## What remains

- Of two buckets with one name, one is discarded. Its name routes its keys, so it cannot be renamed.
- Until the late node returns, nothing knows its revocations. If it returns after a recovery, that branch is lost; the plan names absent nodes.
- A node that missed everything can take the map of a removed node and stop the group with it. The recovery then keeps both branches and the removal.
- A leader that returns to a memory snapshot, keeps its term and makes a change in the first hour of its epoch starts no new one. Versions alone then decide.
  A prototype started an epoch with each change of a bucket or key, which separated those branches. But the 4,096 epochs then cover 4,096 changes instead of months:
  after 4,200 new keys, a map that was restored from disk counted as a descendant of the lost one, which the present rule notices. It was not kept.
  Dropping epochs from the middle instead would report a fork for a node that is only behind.
- A shard whose voters were restored to before a move has two memberships. [It stops](bug-restore-before-a-move-splits-a-shard.md), and the recovery keeps one.

## Tests

`TestRecoveryMergesTheBranchesOfAForkedMap`, `TestRecoveryOfAnotherBranchDoesNotReplaceLaterChanges`, `TestRecoveryAfterARelayedMapKeepsTheRemoval`,
`TestRemovedNodeWithAForkedMapStopsWhenItResumes`, `control.TestMapIsContinuedOnlyByItsDescendants`, `control.TestMergeKeepsOrNamesEachChange`.
`TestRestoredControlGroupContinuesFromTheNewestMap` and `TestRecoveryKeepsOneHistoryInAllDivergedGroups` required the loss of one branch's keys and buckets, and now require both.
The two tests of orphaned objects now wipe the nodes that have the bucket.
