# A burst of bucket requests took five times `--memory`

Found by an independent test of the limits.

## Symptom and cause

Only object requests passed admission. ListBuckets sorted and encoded all buckets before it reserved memory for the result, and
the Go scheduler let 2,000 requests do so at once. Each change of a bucket started 64 shard calls.

Reading the code showed a third path. Every request retained the map of its start, to compare one record afterwards. Each change
of a bucket clones the index of all buckets, so each slow download could retain its own copy.

## Fix

- A response that is built from the map waits up to 5 s for four times its estimated size, and releases that before it writes.
- Creations, changes and deletions of buckets pass a limiter of the gateway. A creation is a small reservation, so it does not queue behind changes that wait for a shard.
- A request retains only its bucket's record.

One run each on a busy machine, with three nodes, 96 shards, `--memory 256MiB` and 2,000 connections:

| Burst | Peak MiB | Successes | Slowest answer | Another client's slowest HeadObject |
|---|---|---|---|---|
| ListBuckets of 10,000, before | 1,345 | 229 | 22 s | 20 s |
| after | 205 | 361 | 5 s | 0.1 s |
| PutBucketVersioning, before | 678 | 47 | 22 s | 4.6 s |
| after | 206 | 1,072 | 7 s | 0.1 s |

## Rejected

- **Streaming ListBuckets.** It bounds the buffer, but a slow client retains its map, and 2,000 encoders still take the cores from other clients.
- **Reserving while encoding, without a wait.** All requests of a burst then fail halfway.

## Cost

With 256 MiB a node runs 11 changes of buckets at once, and with the default 87. Further ones wait, and get `SlowDown` after 10 s.

## Tests

`s3api.TestLargeResponsesFromTheMapWaitForMemoryBeforeTheyAreBuilt`, `s3api.TestStalledResponseRetainsNeitherEncodingMemoryNorTheMap` and `gateway.TestConcurrentBucketChangesAreBoundedByMemory`.
The second first failed with the fix: the compiler moved `clusterMap != nil` behind the request's handler, which kept the map reachable.
