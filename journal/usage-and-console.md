# Usage per bucket, and what the console hid

## Problem

Nothing said how large a bucket was or how full the cluster was. Under faults the console misled: it was green while every
upload got 507, showed no missing body while a node was dead, and blamed the one live node of a shard. A logout ended nothing.

## Counting the objects of an upgraded shard

Each shard has one row per bucket, written in the batch of every put and delete. A shard of version 1 has millions of
uncounted versions.

| Option | Verdict |
|---|---|
| One entry scans the shard | Not built: it stops the log for seconds. |
| The leader scans a snapshot and proposes the totals | Not built: it restarts with each leader, and replicas cannot check the result. |
| A cursor in the state; each entry counts 256 rows, and a write counts only if it lies before the cursor | Chosen. |

A cursor over table keys would be wrong, because a version moves between the object table and the history table. A cursor
over object keys would be unbounded, because one key can have any number of versions. So the position is (bucket, key,
sequence), and each entry merges both tables. No flag marks the end: the rows are exact when their total equals the shard's
object count, which holds for a new shard from the start. A salvage deletes the rows and so starts the count again.

The row costs 36 bytes and up to 3 µs per put. `BenchmarkApplyPut/call=false`, alternating on a shared machine, took 22.3,
21.5 and 23.5 µs before, and 25.3, 24.7 and 24.0 µs after. One write per batch instead of per entry was not tried.

## Collecting it

Rows in the replica reports would cost replicas times buckets on each `wait-healed` round. Instead `status` picks one
replica per shard from the reports, and asks each node for one sum per bucket. With 90 nodes, 720 shards and 109 buckets on
one machine, `status` took 99 to 106 ms, and `wait-healed`, which lacks that round, 89 to 94 ms. The first version picked
the most advanced replica. A drain at 90 nodes then showed a partial total, probably because that replica was removed
between the rounds, so target nodes now come first.

## Logout

| Option | Verdict |
|---|---|
| Signed tokens and a revocation list in the cluster map | Not built: a logout would fail without a control quorum, which is when the console is used. |
| Signed tokens and a broadcast revocation | Not built: a node that is down or restarts accepts the token again. |
| Random tokens in the memory of one node | Chosen. A restart ends its sessions, and the console needs one node's address. |

## Wrong guesses

- The disk state `full` looked sufficient to report refused uploads. It starts below 256 KiB of space, but a disk with 1 MiB
  refuses every 4 MiB chunk. Status compares the space with the chunk size.
- "No group is moving" does not mean that the moves have ended: they start eight per node at a time, and 30 s after a
  rebuild. Status runs the planner on an idle map, and also to tell whether any node can replace a silent one.
