# Each replica maintains a digest of its rows

**Problem.** Rows that were lost, restored or altered despite valid checksums could be found only by comparing replicas. Two tests showed what followed.
A wrong leader's snapshots [replaced both intact states](bug-outage-decides-a-mismatch.md#limit), after which `wait-healed` succeeded and an acknowledged object got 404.
And a rebuild beside a wrong follower [stopped the shard](bug-snapshot-spreads-a-wrong-state.md) until an operator chose a state, because nothing showed which side was wrong.

**Decision.** Apply maintains the sum, modulo 2^64, of the XXH3 hashes of a group's rows. A write subtracts the row as it is stored, so a difference outlasts later writes.
Sender and receiver check each snapshot against the sum, and the scrub checks it locally. Voters compare sums instead of rows.

## Options

| Question | Option | Result |
|---|---|---|
| What approves a snapshot? | A second voter | In the first test that voter is down. Two ordinary outages in sequence would stop a shard. |
| | **The sender's own digest** | Needs no peer. |
| Who maintains it? | The shard's write functions, with a read before each write | A prototype raised `BenchmarkApplyPut` from 43 to between 75 and 85 µs. It does not cover the control group, and a new write path can bypass it. |
| | **`multiraft`, from the records of apply's batch** | Covers both state machines, and the control group's code did not change. The shard only reports what it has read. |
| Where is it stored? | In a replicated row | The first sum must then go through the log in thousands of steps, and its cursor is part of every write. |
| | **In a row of the replica, beside its applied index** | The sum is a function of the rows, so replicas agree whenever each began. Apply has no new version condition. |
| Range deletions | Scan the range | A generation of call records has 3.8 million rows on a shard with 2,000 PUT/s: seconds in apply. |
| | Subtract in the background | A crash meanwhile loses the digest, and a new one would cover any damage. |
| | **A subtotal for each epoch of requests and generation of calls** | At most eight numbers. The control group's small ranges are scanned. |
| What does a wrong replica do? | Quarantine itself at once | In the first test it is one of two running voters, and the third is behind. The group would need a recovery although an intact state exists. |
| | **Keep voting, serve nothing, and leave once a majority remains** | The intact voter catches up from its log and takes the leadership. |

The old value of a written row comes from the first of: a read that apply made, an answer of its Bloom filters, the previous batch, and a new read.
The previous batch covers the rows that the machine caches, such as its counters. A PUT of a new key therefore makes no additional read.

The first sum scans a Pebble snapshot at 32 MiB/s, one replica at a time, while apply collects its changes in a partial digest. A shard of 450 MiB takes about 15 s.

## Cost

In memory, on a machine at three times its core count in load, alternating runs. The batches have four entries.

| Operation | Without | With |
|---|---|---|
| `BenchmarkApplyPut`, no call, four runs | 33.9, 37.0, 40.4, 41.7 µs | 39.3, 42.0, 42.6, 45.0 µs |
| With a call record | 43.8, 46.8, 48.3, 49.2 µs | 49.3, 49.9, 50.7, 56.6 µs |
| Bytes of the batch per PUT | 444 and 500 | 475 and 536 |
| Delete of one key, three runs | 51 to 57 µs | 57 to 61 µs |
| `CollectGarbage` of 256 chunks | 0.8 to 1.0 ms | 2.2 to 2.3 ms |

A PUT costs 6 to 9% more by the medians. Collection never read the chunk rows that it deletes, and now must; from a cold cache that is one read of the device for each.
An unpaced scan sums 220 to 420 MB/s.

## Wrong guesses

- **That the comparison after a snapshot could go.** Without it, a move from a leader whose error preceded the hash promoted the copy before the comparison had ended.
  Two equal copies then faced one intact voter, and the shard stayed unavailable, in two of three runs of `TestMoveSpreadsNoStateThatTheVotersContradict`.
  So a receiver still compares before it is complete, and outvotes nobody until it is confirmed. That is now one log entry, and no longer a hash of every row on every voter.
  The two loops for snapshots and mismatches became one, and the verdict over several pages is gone.
- **That refutations exclude each other.** A majority could refute only one of three voters. Two can find themselves wrong at once, and both would leave.
  Each now sets a flag before a second comparison, and leaves only if a majority has not set it.
- **That a wrong replica always has a source.** If every voter is wrong, or the only one, nothing could end the refusal. `cluster recover` now includes such a group, and accepts its survivor's rows.

## Limits

- An error before the hash, or before the first sum, is in the digest too. Only the comparison finds it, and two differing voters need a third.
  With two such errors on different voters all three sums differ, so the intact voter refuses too. Pages had let it serve if the errors were on different ones.
- Wrong rows are served until a scan finds them. Closing that takes a read of each row on two voters.
- Below cluster version 4 this release compares only the first 4 MiB after a snapshot, and no states in the scrub. `verify` still compares every page.
