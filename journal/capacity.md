# Placement by capacity

## Problem

Placement counted replicas. With three nodes of one size and three of four times that size, uploads failed at 39% of the space above
the reserves. A node whose remaining disks could not hold its shards never healed, and both drains started moves that could not end.

The planner's inputs were all in the map, which every node persists. Usage changes with each write, so it cannot go there.

## Options

| Design | Result |
|---|---|
| Weight: stored plus free bytes | Not built. On a shared volume it changes with every foreign write, and a wiped node gets a lower weight. |
| Weight: disk size. Foreign bytes enter the map on all nodes, for good, once one is short of space. | Built, and passed the tests of that time. It cannot see unequal shards, and one object or prefix can make a shard far larger than the rest. |
| **Weight: disk size. Usage is an argument of the planner, which relieves nodes over 85%.** | Chosen. One rule covers foreign files, unequal shards and a failed disk, and the map changes only with the disks. |

A node checks its own disks and asks the control leader for a round of reports, so an idle cluster sends nothing. `status` gives the
planner the same reports, and so expects the same moves.

## Why it does not oscillate

- A move for balance lowers the higher of two loads. Between unequal nodes it must do so by 3%, so similar disks cause no move
  at an upgrade. Treating capacities within 3% as equal was rejected on paper: that relation is not transitive, and three nodes can
  then pass a replica around forever.
- A move for balance makes a node short of space only to relieve a fuller one, so it never undoes a relief.
- The choice of a target uses capacities rounded to 3% steps, so that ties remain for the count of shared shards to decide. A sampled node
  of 1,000 unequal ones had 1.98 peers per replica, of at most 2.

## Failures

- **A node that had just shed a shard took another one.** Its assigned bytes had fallen, but the bodies were still
  there. One of six runs got 507 at 88%. A target's departing bodies now count.
- **One shard moved back and forth every 2 s,** in 17 of 52 runs of `TestReplicasLeaveANodeWhoseBodiesNoLongerFit`. Two body directories shared a
  file system, whose free space counted twice, so the node's usable space grew with each shard that it shed. Each device now counts once.
- **Relief came too late.** After 30 good runs, one got 507 at 89%: two timers kept a moved shard's bodies for up to 25 s. The settled
  placement now starts the replica's removal, and that starts the deletion.
- **A rebuild could block the relief that it needed,** found by reading: a shard with an overfull voter never settles, and planned moves waited for
  all rebuilds. They no longer do while a node is overfull.

## Limits

- Six processes with tmpfs body volumes of 200 and 800 MiB reached 90% in two runs. With the metadata on the same volumes, a fill that took
  two seconds got its first 507 at 87%, before any relief.
- Two body directories on one volume count twice, until the node is short of space.
- A shard moves one replica at a time. If two of its voters are overfull, its move ends only after one of them has shed other shards.
