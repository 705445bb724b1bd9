# Read path

A read must be linearizable and verified, and a hot object must not be limited by its one leader. Timings are single
runs on a busy AMD EPYC virtual machine.

## Lookups

Every read asks the leader. A metadata cache would need leases, and no clock is trusted. Ordinary singleflight is
wrong: a request that joins a query in flight can miss a write that was acknowledged before the request began. So
requests wait for the next query of the same key. The leader sees one query per key and gateway at a time, and a
request waits for at most two. In the test, 100 readers that arrive during one query cause one more.

The leader returns the first chunk with the answer, unless the gateway hosts a replica or has that chunk cached. Its
size is unknown when the query is sent, so the gateway reserves a decaying maximum of recent sizes, and asks for the
metadata alone if memory is short.

## Cache

Keys are chunk IDs, so nothing is ever invalidated. Hit ratios for Zipf 0.99 over 100,000 equal chunks, in the second
half of a million reads:

| Cached chunks | LRU | W-TinyLFU, `maypok86/otter` (chosen) | The most popular chunks (upper bound) |
|---|---|---|---|
| 1,000 | 48.9% | 56.5% | 60.5% |
| 10,000 | 72.6% | 78.0% | 80.0% |

Eight threads together complete a hit every 41 ns. The library's eviction callback can run between a reader's lookup
and its use of the buffer, and a pooled buffer may by then hold another chunk with a positive reference count. Each
entry therefore has a count of its own, which never rises from zero. Maintenance runs on the caller's goroutine.

## Hedging

A second replica is asked after 5 ms, plus three times the smoothed latency, plus the chunk's transfer time. The first
version measured latency from the start of the fetch. With two slow replicas each sample then contained the hedge
delay, which raised the next delay, and a simulated read of 30 chunks failed its bound of one second. The sample is
now the time of the call that answered.

## Stalled downloads

A paused video player is normal, so eviction must not break its connection. While half of the budget is free, a
download writes straight from the chunk and reads two chunks ahead. Otherwise it writes through a transfer buffer, and
its chunk may be freed during the write and fetched again later. A cached chunk is copied piece by piece and never waits
for the budget. The cost is repeated fetches for slow clients, and only while other requests wait for memory.

## Listing

Each shard's share of a page is about Poisson distributed. For 1,000 keys on 720 shards the mean is 1.4, and each shard
is asked for 6, so about two shards per page have more to give. The first version refilled a shard when the merge
reached its end, which took three rounds in the test: one more for each such shard. A refill now finds the last key that the
page can need, and includes every shard that ends before it. The same listing takes at most two rounds, each with one
request per node.

A gateway without a route sends its query to the placement's preferred leader, so a first listing fetches no routes.
