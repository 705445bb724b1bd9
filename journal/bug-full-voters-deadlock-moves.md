# Two full nodes kept each other's moves from ending

Found by an independent test of the storage layer.

## Symptom

Four nodes with two disks each were 60% full, and one disk failed on each of two. Eight moves copied everything and never ended, with every shard at two copies and no upload accepted.

## Cause

An outgoing replica kept its bodies until every voter was complete. Each of the two nodes lacked bodies in shards that the other was leaving, and had no space
until its own moves ended. The planner [replaces such a voter](bug-full-voter-blocks-moves.md), but four nodes leave it no target.

## Fix

A move ends without waiting for a voter that was one before the move, is current and trusted, and reports that full disks stall its backfill (cluster version 5).
All other voters must be complete and form a majority, and no source may lack a successor. So each chunk has at least the copies that it had before the move.
Drains and rebuilds still wait, because their end tells the operator that a node can go.

Dropping the retiring member alone, as first proposed, frees nothing: its node deletes only once the placement has settled, which needed the same condition.
The first draft applied only to rebalances. At 64% it failed in 2 of 12 simulated runs, because the planner relabels a move when it replaces a blocking voter.

| Simulated runs that healed | 60% full | 64% full |
|---|---|---|
| Before | 15 of 24 | 3 of 12 |
| After | 240 of 240 | 47 of 48 |

## Limit

In the remaining run the copies needed 90% of the two nodes' space. Two moves from one to the other had started before the second disk failed, and shared too little space.
The planner returns a move only to a node that has space for all it lacks, so both waited.

Now a move that is no drain or rebuild is reverted if its target has stalled without space and no other node can take it. The target then frees its partial copy, which lets it finish
another move. The move starts again only if it fits. `TestMoveToAFullNodeIsRevertedOnceItHasStalled` has that state, and 40 of 40 simulated runs healed at 65%. Two drains or rebuilds that share too little space still wait for more.

## Tests

`TestOutgoingVoterFreesItsSpaceAlthoughAnotherVoterIsFull` fails in every run without the fix, and `TestMovesEndAlthoughTwoNodesWithAFailedDiskAreFull` in some.
`TestMoveForSpaceEndsBesideAnEarlierVoterWithoutSpace` has each condition.
