# Map distribution

## Problem

Every node needs the cluster map, and needs a new bucket before the client's next request arrives. At 1,000 nodes and
8,000 shards the map has at least 214 kB, and a rebuild changes it once per settled shard. Neither the control leader's
load nor a node's message count may grow with the cluster.

## Options

| Option | Cost per update at 1,000 nodes | Verdict |
|---|---|---|
| Every node is a Raft learner | 1,000 messages from the leader, and heartbeats | not built |
| Every node polls the leader for the whole map | 214 MB from one node | not built |
| Gossip | constant per node, but no point at which everyone is known to have it | not built |
| Long polls for deltas along a tree | 75 to 90 bytes for one record, to at most 16 children | chosen |

A delta holds the final value of each changed record, so deltas merge by overwriting and apply to any version in their
range. The same type is the whole map (base version zero), the input of the row writer and the wire format. Applying one
copies only the collection that it touches: 51 µs for a placement, 27 µs for a node, 0.6 µs for a bucket.

An answer says whether the parent itself hears from the control leader. Without that, a parent that is alive but
partitioned from the control group would starve its subtree. Control voters derive the flag from their own replica only,
because they may poll each other and could keep it true in a cycle.

Bucket changes and revocations are confirmed along a second tree, built for the request from the list of live nodes. A
delegate first confirms itself and only then gets its subtree, so a dead one costs one short timeout and not its subtree.

## Simulation

1,000 real agents (7 storage nodes, 14 shards) ran in one `synctest` bubble with a one-way delay of 1 ms. Times are
simulated: they count network hops and timeouts, and no CPU or disk time. The failed nodes were consecutive in ID order, near the roots.

| Situation | A change reaches all live nodes | CreateBucket, confirmed everywhere |
|---|---|---|
| Healthy, two runs | 14 ms | 46 ms, 24 ms |
| 20 nodes just killed | 14 ms | 28 ms |
| 20 more just cut off silently | 1.74 s | 2.01 s |
| 15 seconds later | 14 ms | 40 ms |

No live node lacked the bucket when CreateBucket returned. The 1.74 s is the transport's silence detection.

## What went wrong

- The same run ended with 16 of the 40 failed nodes marked down. A node probed at most its 16 nearest successors, and the
  test's node IDs were consecutive, so nobody probed the rest of the run. Random IDs make that rare, but it would have
  been permanent. A node now always probes its next two live successors and samples the down ones.
- The first design recorded in the map that a node had joined, to catch a disk image from before init. That costs one
  log entry per node at init, and the start-up check of each new replica already covers the case. It was dropped.
- Commands looked idempotent by nature, but a retried CreateBucket reports "exists" and a late CreateAccessKey restores a
  revoked key. The state machine remembers the last 8,192 results by request ID. Without them, the test that resets
  connections during CreateBucket fails.
- Recovery from a lost control majority can roll the map back behind the copies on other nodes, which would then ignore
  it. The recovered map and its placements jump ahead by 2^32 versions and are sent whole. Bucket IDs are random for the
  same reason: a counter could be rolled back and reused.
- Under the race detector, the simulation crashed inside the Go runtime while running a timer function. It has not
  recurred since timers of zero duration were removed from the fetch handler and from one test.
