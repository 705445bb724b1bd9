# Upload epochs

## Problem

A body is stored on the replicas before its reference is proposed. That leaves three questions that a timer answers
wrongly as soon as a process pauses or a clock jumps:

1. When may a replica delete a body that no reference names? Its proposal may still be in flight.
2. For how long must a shard remember a request, so that a late duplicate of a DELETE does not remove a newer object?
3. Can a late proposal add a chunk again after its reference was collected and its bodies were deleted?

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Delete orphans and forget requests after a timeout | A proposal delayed past the timeout commits a reference without a body, or applies twice |
| Log an intent before each body is stored | Doubles the entries of a small PUT and adds a commit to its latency |
| Raft client sessions with sequence numbers | Sessions must be registered and expired per gateway and shard, and an SDK retry through another gateway is a new session |
| **Epochs advanced by the log** | Chosen |

## Choice

A log entry advances the shard's epoch about once a minute, and the newest five are open. A chunk ID starts with an
epoch, and a command carries the epoch of its first proposal. Apply refuses both outside the open epochs.

- An unreferenced body of a closed epoch can never be referenced, so a replica may delete it.
- Results are stored under (epoch, request ID). Closing an epoch is one range delete, and from then on the duplicate
  is refused instead of recognised. An epoch without requests writes no range tombstone.
- Garbage is due at least five epochs after its chunks were added, so a removed chunk always has a closed epoch.
  No list of removed IDs is needed.
- Refusals that the gateway can correct (epoch, receipts, seal) are not remembered. Final failures, such as a
  failed condition, are.
- A request ID derived from the SDK's invocation ID may arrive from two gateways with different epochs. It is
  looked up in all five and stored under the newest. An SDK retry more than four minutes later can be a new request.

A wrong clock changes only how long an epoch lasts. Too short means that uploads are repeated and pinned downloads break.

Large uploads outlast five epochs, so they commit references in batches under a pending attempt. The first design let
the gateway choose the attempt ID. A delayed first batch could then recreate an attempt that was already committed,
and overwrite the extent rows of a live object. The shard now assigns the ID from the log index, and a later batch
fails once the attempt's row is gone.

## Cost of the lookups

A small PUT made three Pebble lookups (request, chunk, object), and seven with a derived request ID, which is what the
AWS SDKs cause. In a CPU profile, lookups were 27.3 s of the 38.6 s spent in apply and commit, and 13.5 s of that was
the search of memtable skiplists. The expectation that misses are nearly free, thanks to the Bloom filters of the
SSTables, was wrong: rows of open epochs are mostly in memtables, which have no filter.

So the machine keeps a Bloom filter for each open epoch, of 2 to 4 bytes a key and at most 1 MiB, and drops it when the
epoch closes. It is only a cache. An epoch that already has rows when the machine is loaded gets no filter.

Microseconds for each PUT, commit included, in three paired runs of
`go test ./internal/shard -run XXX -bench ApplyPut -benchtime 100000x` (AMD EPYC shared with other work,
in-memory file system, 100,000 earlier objects, four entries in each batch):

| Request ID | Without filters | With filters |
|---|---|---|
| Random | 37.9, 37.5, 34.2 | 34.2, 28.3, 27.2 |
| Derived | 61.7, 62.7, 53.0 | 30.6, 29.0, 32.4 |

## Evidence

The checks of receipts, chunk epoch, request epoch, remembered results and the garbage delay were each removed in
turn, and a test failed each time. Of 14 mutations, two survived at first: releasing the attempt of a repeated append,
and expiring a delete marker that hides a version. Both now have tests.
