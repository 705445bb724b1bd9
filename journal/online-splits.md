# Online splits

**Problem.** The shard count was final at init, so a cluster could not grow far beyond its plan. [The manual](../docs/splits.md) has the protocol that was built.

## Rows: through the child's log

[The first design](shard-count.md#a-design) let each replica copy its own rows and create the child in apply. Then a child comes from log replay, so an old disk
can create one in which it has already voted (I6), and a replica with a wrong row passes it on to a group whose digest starts from that row.

Instead the child is an ordinary group, and the parent's leader proposes the rows to it. That costs one pass of the rows through a log. In return, snapshots, the start-up check,
digests, wipes and recoveries of the child need no new case, and the copy is verified against the digest on which the parent's voters agree.

The child receives **all** rows, and both sides then remove what the other serves. Selecting rows during the copy would halve it, but most tables have no object name in their keys:
chunks, parts and stripes are found only through their owners. Removal reuses the code that deletes a version, which already keeps every counter right. A table needs only a `splitRule`, and a test fails without one.

The leader finds the changed rows in a journal of written keys, in memory. A durable journal would save a new leader one copy, and add a format and a state that a recovery can leave stuck.
For the same reason the driver stores no progress: each step follows from the map and the two states.

## Bodies: links

| Alternative | Why not |
|---|---|
| Parent and child share one body space | A body is then an orphan only if no shard of the family refers to it. Every pass must consult all of them, also those that the node no longer hosts. |
| Relabel the index entries | A stripe can have members on both sides, and an abandoned split would have to relabel them back. |
| Copy the bodies | It costs the shard's size in writes and space. |

A link is one index row, written once. Afterwards each shard has its own space and its usual garbage collection, which costs nothing per stored chunk.
The price: segments do not record links, so the ancestor keeps old orphans until its descendants on the node are complete.

## Routing

The parent's refusal does not name the child, because the child serves only once the map says so. A gateway refreshes its map instead.
A range only loses its upper end, so a request carries one number, its highest position. It carries none while the sender's map has no split of the shard, and an unsplit cluster pays nothing.

## What bounds the duration

The goal was 2 million references in a minute; it first took 151 s. With 400,000 objects, pages of 32 or 128 KiB, paced or not, all took 23 to 27 s, so the copy was not the bound.
Each node's one repair worker was busy linking throughout, at about 70 µs per chunk. Nearly all of that was lookups: six for each chunk, and each searched every level of Pebble.

The keys of a page are neighbours in the body index, and nearly so among the link rows. One iterator now passes each table in ascending order. These are from `perf` on a busy machine, with 300,000 to 400,000 objects:

| Change | CPU time of `InheritBodies` for a chunk, µs | 2 million objects, s |
|---|---|---|
| Before | 43 | 151 |
| Link rows are read in key order; 64 links in a transaction instead of 16; seeks without Bloom filters | 29 | not run |
| The lookup steps to the next key | 13 | 74 |

- **Wrong guess: an ascending seek is a step.** Pebble tries steps before a seek only if that has no limit, and the limit is what keeps a lookup out of the tombstones behind its key.
  The stepping does pass the tombstones between two keys, also under the body index's lock, so it applies only to 32 or more ascending keys.
- **Wrong guess: linking needs parallel workers.** None was added.

In the run of 74 s, a node used 4.5 of its 5.3 cores:

| Work of one node in the first minute | Share |
|---|---|
| Pebble's compactions and flushes | 30% |
| The repair worker: links 8%, clearing the missing set 9%, the rest mostly its deleted rows | 22% |
| Raft groups, with the import and the clients' writes | 10% |
| The periodic reference scan | 5% |

Clearing had looked up its bodies in the order of a map, and the scan had passed the deleted rows of the missing set once for each page. Both were changed after that run.
Together with the smaller purge entries below, 2 million objects then took 55.5 s in one run, which meets the goal.

**Latency.** A PUT waits behind purge entries in its group, and behind deletions under the body index's lock. An entry now has 16 to 64 rows, one for each 100 µs that the previous
entry took, so a slow disk or link keeps the former rate. One run each, with PUT latencies in ms:

| Objects | Rows of a purge entry | Deletions in a transaction | Split, s | p99 before it; during it | Parent's purge, s | Its p50; p99 |
|---|---|---|---|---|---|---|
| 400,000 | 64 | 64 | 11.4 | 4.4; 14.5 | 21 | 7.0; 16.3 |
| 400,000 | 16 to 64 | 64 | 10.6 | 3.8; 11.9 | 37 | 3.1; 9.6 |
| 400,000 | 16 to 64 (chosen) | 16 (chosen) | 10.5 | 4.5; 13.0 | 38 | 2.7; 8.3 |
| 400,000 | 8 | 16 | | | not finished when the run ended after 110 s | |
| 2 million | 16 to 64 | 16 | 55.5 | 5.7; 12.9 | 185 | 2.8; 8.3 |

The purge is now within twice the usual latency, and takes twice as long. **The split's own p99 still misses that bound:** it is 2.3 to 2.9 times the usual one, and the purge's size hardly moves it.
In the run of 74 s, the pacer lowered its rate only after about 50 s. The cause was not isolated. The suspects are the import's batches of 128 KiB in Pebble's shared commit pipeline, and compactions, which no pacer limits.

Not tried: linking only the chunks of the child's own keys, which would halve the links and spare their removal. The child would then have references without a body until its purge,
and a refilled child needs the others for its own children.

## A fix that hid unreadable copies

The search of an ancestor's quarantined copies replaced every error of a fetch that included "missing". A node with an unmounted disk answers "missing, but perhaps unreadable", so `status` called such a chunk lost
in any cluster, with or without splits. `TestWriteOffAsksTheLaterIncarnationOfAWipedNode` failed in 10 of 10 runs, and had not been among the scenarios run with the change. The search now follows only a certain absence.
