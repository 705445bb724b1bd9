# A split's child listed its parent's keys

Seed 120 of `TestCodingSchedules` failed once: ListObjectVersions returned one version twice.

## Cause

A shard needs a bucket's route to tell its own keys from those of the other side. The parent adds a route for each bucket that has rows,
and refuses the cut while one lacks it. It keeps serving its own keys after the cut, and the child receives the parent's rows as of a later read.
A bucket whose first row in that shard committed between the cut and that read reached the child without a route.

The child took such a row for its own, and never purged it. Listings then had the key twice, and still had it after its deletion.
GET was right, because it asks only the parent. The digests agreed, because every replica of the child had the same row.

## Finding it

110 repeats of the seed passed. The window is about one Raft batch, and the seed's first PUT to the bucket only sometimes falls into it.
A temporary build listed the bucket every 40 ms, stopped after 6.5 simulated seconds, and printed each shard's page at a duplicate.
It failed in 2 of about 230 runs, with the version in the pages of both parent and child.

The wrong guesses were the gateway's page boundaries (no page was truncated), rows that a salvage had brought back, and an open intent that the child
had copied (no current release opens one). The clue was that the extra copy lacked the key's second version, so it dated from the split's first 0.6 s.

## Fix

The parent's leader lists the unrouted buckets in the very state that it sends last, and adds their routes to those changes. No format or log entry changes.

| Option | Verdict |
|---|---|
| Send the missing routes with the last changes | Chosen. It also covers the refill of a published child, whose parent serves throughout the copy. |
| Add the routes in the parent, and read again | Another bucket can get its first row each time, while the child's keys wait. |
| Add the route of every bucket before the cut | One row for each bucket in each shard, and a bucket can still be created later. |
| Refuse first rows during the cut | It delays keys that the split does not concern, and leaves the refill open. |

While the child's keys wait, the leader now repeats the cut's scan: one seek for each bucket of each table, and the pending writes.
Only if a route is missing does it also read the map. That time is not measured.

## Test

`TestFirstRowOfABucketAfterTheCutIsListedOnce` pauses the followers as the cut is proposed, so that a PUT commits in the same batch. It does so in 16 shards.
With 8 shards and without the fix, 16 of 16 runs failed. A first attempt only varied the PUT's delay over 64 splits, and failed in 2 of 8.
