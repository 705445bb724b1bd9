# A late attempt took effect again in a recreated bucket

The manual listed it as a limit, and an independent test of the core showed it: attempt 1 of a PUT overwrote a newer object after attempt 2 had succeeded
and the bucket was deleted and created again.

## Cause

A hash of the bucket's ID selected a key's shard. The new bucket sent the attempt to a shard without the call's record.

## Fix

A bucket that is created from cluster version 3 on is routed by its name. Call records name no bucket ID, so the attempt finds its record. No request costs more.

| Option | Why not |
|---|---|
| Refuse attempts that were signed before the bucket's creation | A signature has whole seconds, and a client may be 15 minutes behind. It could not use a new bucket for that long. |
| Keep deleted buckets in the map, and ask their shards too | The map grows with each deleted name, and each write to its successor needs a second shard. |

## What remains

- The record is still missed if the deleted bucket was created before version 3, or had another prefix depth. The second option would cover that, and was not built.
- An attempt that is signed over ten minutes after the last one that arrived, and arrives after the result is forgotten, counts as a new call. No fix exists in bounded
  space: without the record, it equals the retry of a new call whose earlier attempts were lost, and that must take effect.
- Cluster version 1 has no call records, so a call that spans its end can take effect twice.

## Test

`TestLateAttemptChangesNothingInARecreatedBucket`.
