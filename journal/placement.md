# Placement

## Problem

Heal time is bounded by how many nodes send and receive during a rebuild. Placement also has to keep zones apart, balance
replicas and leaders, and answer a map change within milliseconds at 1,000 nodes and 8,000 shards, because its run time
is part of the heal time.

## Options

Consistent or rendezvous hashing needs no stored placement, but cannot limit moves in flight, revert one, or send a
wiped node's shards to different nodes for the rebuild and back afterwards. It was not built. The map stores each
group's voters, and a greedy planner picks each target by an ordered list of costs: peers in the same zone, incoming
rebuilds, replicas, shards shared with the peers, and a hash of (group, node).

Each row removes one thing from the final planner (`BenchmarkBuildInitial`: 1,000 nodes, 10 zones, 8,000 shards; the
variants were timed once, on a shared machine).

| Variant | Peers per node | Leaders per node | Time |
|---|---|---|---|
| Final | 48, the maximum for 24 replicas | 8 | 650 ms |
| No count of shared shards | 42 to 48 | 8 | 510 ms |
| No count of shared shards and no hash | 4 | 8 | 440 ms |
| Leaders move one step only, without augmenting paths | 48 | 7 to 9 | 740 ms |

All variants give every node exactly 24 replicas. "Least loaded, then lowest ID" looks perfect by that measure and leaves
a rebuild with 4 sources instead of 48. The hash gives most of the gain; the matrix of shared shards (2 MB, built only
when a move is planned) gives the rest.

The count of incoming rebuilds has to rank above the replica count. Without it, in a cluster of 90 nodes, all 24 shards of
a wiped node went to one node: its new, empty incarnation. With it they go to 24 nodes, and at most 24 planned moves
restore the balance.

Planning takes 5 ms with nothing to do, 11 ms for one lost node and 81 ms for a lost zone of 100 nodes. The reconciler
therefore plans from scratch after each map change and keeps no incremental state.

## Decisions without a measurement

- **One repair function.** A placement remembers its last settled voters. Replacing a lost node, replacing a stalled
  target, taking shards back and canceling a move all recompute the target from those that are not lost. The obvious
  alternative, swapping the lost node in the current target, drops a live holder when the loss happens during a planned
  move. The property test checks that no repair does.
- **A stalled target gets 30 seconds.** Retargeting on the first "down" would discard the backfill of a node that only
  restarts.
- **A failed voter without a replacement keeps its slot.** Two of two tolerates no more failures than two of three.
- **Rebuilds that cannot progress do not block planned moves.** Otherwise one shard without a majority would stop every drain.
- **Spreading doubles the bytes moved,** once for the rebuild and once for the refill. So in a small cluster a rebuild
  estimated at under 20 seconds went straight back to the wiped node. [Every rebuild is now spread](rebuild-timeline.md#spreading).
- **Counts stand in for bytes.** Shards are equal hash ranges. [Capacity](capacity.md) added unequal disks later.
