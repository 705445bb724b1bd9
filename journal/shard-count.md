# The shard count, and online splits

**Problem.** The count is final at init. Eight shards per node give a node 24 replicas, so a lost node is rebuilt by 24
receivers however large the cluster is. Would more shards pay, and should a running cluster be able to split them?

## 720 against 2,880 shards on 90 nodes

These are computed from the placements that `placement.BuildInitial` and `PlanRepairs` return for six zones. The chances
for five and ten nodes are from 100,000 random draws; the others are exact.

| | 720 | 2,880 |
|---|---|---|
| Replicas per node, and nodes that it shares a shard with | 24, 47.5 | 96, 75 |
| Receivers of one lost node | 24 | 89 |
| Largest part of its data that one receiver takes | 1/24 | 1/48 |
| Distinct sets of three voters, of 117,480 | 720 | 2,847 |
| Two simultaneous failures share a shard, which is then unavailable | 53% | 84% |
| Three share one, which is then lost | 0.61% | 2.42% |
| Some three of five do | 6.2% | 22% |
| Some three of ten do | 54% | 96% |
| Part of the data in one lost shard | 0.14% | 0.035% |

With 1,000 nodes and 8,000 shards, three failures share a shard with a chance of 0.0048%. Failures within one zone never do.

- **Simultaneous failures** lose data four times as often with 2,880 shards, and a quarter as much each time. The expected
  loss in bytes is equal.
- **Independent failures** lose a shard if two more voters fail during a rebuild. That rate is proportional to the number of
  voter sets times the square of the rebuild time. Where receivers bound the rebuild, the last shard heals in half the time
  and most in a quarter, so the rate is between a quarter of that of 720 shards and equal to it.
- Other bounds come next. The 75 sources each upload 1/75 of the node instead of 1/48, which is only 1.6 times better.
  A node that rebuilds one of its own disks gains nothing, and neither does the loss of ten nodes, which already has all
  others as receivers.
- **Costs** that grow fourfold: Raft heartbeats, epoch entries, the map, the status report, and the queries of a listing
  without a prefix depth. Each group also batches fewer entries per append.

[Measured on 90 machines](large-clusters.md#2880-shards), 2,880 shards moved 90% of a wiped node in 4 s instead of 8, for two thirds of the bodies. The whole
rebuild was no faster per body, because the slowest receiver still ends it. Writes were equal within the noise, and a listing took 100 ms instead of 61.

## Would online splits pay?

Not for a cluster that stays near its planned size. The gain is a factor of about two in one kind of rebuild, init can
already buy it, and it costs a fourfold chance of loss under simultaneous failures.

They pay for a cluster that grows to several times its plan. At 720 shards, 360 nodes have six replicas each: a rebuild has
six receivers, and one replica is a sixth of a node's space. Until then, choosing the count for the largest planned size
costs little. So splits came later, with [another design](online-splits.md) than the one below.

## A design

`Placement.StartPosition` already gives each shard a range of key positions, so a split moves no other shard's keys. Both
halves stay on the same three nodes. A split therefore copies no body and adds no voter set. Only later moves do, and the
placement could keep siblings together except in a rebuild.

1. The control group records the intent: parent, boundary and the child's ID. The parent must be settled and complete, and
   its membership is frozen until step 5.
2. The parent commits `PrepareSplit`. Each replica copies the rows of the upper half from a Pebble snapshot at that index
   into tables for the child, outside apply (I2), and notes the keys that later entries change. This scan is needed because
   rows are ordered by name, not by position. A snapshot of 2 million references takes 6 to 9 s.
3. When all voters are ready, the parent commits `Split`. Apply copies the changed rows, ingests the tables and creates the
   child with the same members, epochs and sequence floor. Both halves keep all request and call records (I10) and bucket
   revisions. A replica that missed the preparation takes snapshots of both.
4. From that entry on, the parent refuses a key of the upper half and names the child. A gateway with an old map follows
   the refusal. Every listing answer carries its range, so that a gateway sees a gap.
5. The control group publishes the range. The parent deletes the moved rows in pages.

The hard parts:

- **Bodies are indexed by shard and chunk ID.** The parent's scan would take the child's bodies for orphans. It must suspend
  orphan deletion until the index entries have moved (I5), and the child must read through to the parent's index until
  then. An upload whose receipts predate the split has to store its chunks again.
- **A delayed command of several keys** may span both halves. The parent must refuse it whole.
- **An old disk** may lack a child in which it has voted. A child that log replay creates needs the full start-up check (I6).
- **`Map.Shards`** is indexed by ID and sorted by position at once. It needs a separate index, and so a new cluster version.

Merges are not needed.
