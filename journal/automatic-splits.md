# When the cluster splits by itself

**Problem.** With [online splits](online-splits.md), something has to decide when. A split cannot be undone, and each shard costs listings and bucket changes.
The goal was growth from 3 nodes with 8 shards to 12 and 90, with balance within 15%, moves within 1.1 times the minimum, and 60 receivers for a wiped node.

## The rule

The target follows from the node count alone, and the count doubles until it is reached. So all ranges end equal, the result does not depend on the path, and nothing can oscillate.

| Alternative | Why not |
|---|---|
| Split exactly as many shards as the target needs | Ranges then differ by two permanently, and a rebuild lasts as long as its widest shard. Doubling costs up to twice the shards: 200 nodes get 8,192 for a target of 4,267. |
| A low and a high watermark | A cluster just above the low one has a third of the receivers, so the goal would hold for some paths only. |
| Ten replicas on the smallest node | A node with failed disks is small for an hour, and the split is permanent. |
| Split a large shard until it is small | One large object or prefix never divides. The planner would also take a narrow, full shard for an empty one. Ranges differ by at most four. |

Both sides of a split report all rows until they have purged them. A size therefore counts only with the end of the range that it describes.
The same reports would show a node with eight running splits of its eight shards as twice as full, so each side reports half of its bytes meanwhile.

## Defaults

A cluster of 90 nodes and 720 shards would become 2,880 on its first day at version 4. [That pays for some and not for others](shard-count.md), so an upgrade changes nothing.
A count that is given to init was chosen for those nodes. It stays until they have doubled, since an operator who copies `--shards 8` from an old script still expects growth to work.
One number expresses all three cases: the node count from which the policy runs.

The warning starts at a third of the target. A cluster that followed the earlier advice of eight shards per node gets none.

## Splits before moves

Moving 8 shards onto 12 nodes and splitting afterwards also moves the minimum. But all descendants of a shard then have the same voters, and a rebuild has four sources. So splits go first.

That was not enough. These figures are from the two planners alone (`TestGrowthIsBalancedAndMovesLittle`), in six zones:

| | Sources of a wiped first node, after 3, 12, 90 | Moved over minimum, 3 to 90 at once |
|---|---|---|
| Loads weighted by range | 15 | 1.239 |
| With both changes below | 75 | 1.000 |

- Each source gave away its shards in the order of their IDs, so the old nodes kept the same last shards and shared them only with each other.
  A source now first gives away those whose other voters it shares most with.
- The limit of 512 replicas interleaves splits and moves in the second case. While the old nodes had no free move slot, new nodes passed narrow shards among themselves.
  A node below the mean load now waits while a fuller one is busy.

## Abandoned splits

Each uses one of 32,768 IDs. An orphaned bucket fails the split of every shard, so a backoff for each shard would use 2,048 IDs per round.
The backoff is therefore one for the cluster, a single split probes, and shards that have failed come last.

## Results

[Three runs with 90 processes](../docs/splits.md#growth) met every goal. In detail, for 12 and then 90 nodes:

| Run | Seconds | Largest deviation | Moved over minimum | PUT p50 and p99, ms | Receivers |
|---|---|---|---|---|---|
| 1 | 19, 60 | 1.2%, 5.0% | 0.999, 1.011 | 9.7 and 63, 20 and 104 | 68 |
| 2 | 18, 54 | 1.3%, 5.3% | 0.998, 1.022 | 7.0 and 47, 18 and 90 | 69 |
| 3 | 17, 55 | 1.2%, 5.8% | 1.002, 1.011 | 6.7 and 41, 18 and 89 | 68 |

The same growth in the simulation, with `-grown-nodes 90`, did not end within 15 minutes on a busy machine.

## Open

The latencies are far above those of a quiet cluster. The runs used 24 of 32 cores on average, and have no phase without splits to compare with.
It is not known what part is due to splits, moves, starting nodes, or the rounds of `wait-healed --moves`.
The first suspect is that each of a node's eight splits has its own floor in the pacer. One floor for each node, or fewer splits at once, has not been tried.
