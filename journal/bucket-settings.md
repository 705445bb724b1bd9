# Delivery of bucket settings

## Problem

A change was acknowledged once the live nodes had the new map. A gateway that was paused meanwhile wrote 6 of 6 versions
without the new default retention. It also served a bucket that had become private, and a shard accepted an expiry that
was planned under a deleted rule.

## Options

| Option | Result |
|---|---|
| Wait for every gateway | One dead gateway blocks all changes, unless leases, and so clocks, exclude it. |
| Ask the control group on each request | A round trip, and traffic would stop with the control group. |
| Shards refuse any revision below the highest that they have seen | The first write after each bookkeeping revision would send other gateways to the control group. |
| Shards refuse revisions below the one that `SyncBucket` delivered | Chosen. Live nodes have the map before any shard refuses, so only stale gateways and requests in flight repeat. |

Every change is delivered, tags and CORS rules too, so that a new setting cannot be left out. A change now costs a log
entry in each shard and needs all shards.

Each lookup reads the bucket's row as well. On a million keys and a shared machine, `BenchmarkQuery` took 10.1 to 11.2 µs with
that read and 7.2 to 9.6 µs without. A cache of the row beside the state machine could remove it.

## Cases that the first design missed

- A refused upload has consumed its body, so the handler cannot run again. The gateway proposes the same chunks under the new
  record. That is sound only while the right to write depends on the access key alone.
- A stale gateway that denies a public read reaches no shard. It asks the control group before it answers 403.
- `cluster recover` can roll a bucket's revision back below the delivered one, after which its shards would refuse it forever.
  Recovery now raises every bucket's revision, as it does every placement's version.
