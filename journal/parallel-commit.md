# Parallel commit

## Problem

Behind the gateway, a PUT took three round trips and two syncs in sequence: store, propose, replicate. The goals were two round
trips, one sync, six messages instead of twelve, and 70% of the p50 of f128536. [The manual](../docs/upgrade.md#interrupted-writes) has the protocol.

## Options

| Option | Round trips, syncs, messages | Result |
|---|---|---|
| Receipts straight to the leader, which then appends | 2.5, 2, 10 | Not built: it keeps both syncs. |
| The body inside the append | 2, 1, 6 | Not built: a 4 MB body or a slow body disk would delay the log. No other design that we found has six messages. |
| Intent, with the body through the leader on its own connection | 2, 1, 10 | Not built: that hop [lost 10% at p50](performance-trade-offs.md) and saved no CPU. |
| Intent, with receipts through the gateway (chosen) | 2, 1, 13 | The receipts' path is as long as the intent's, and the fan-out is unchanged. |
| Intent, with receipts also straight to the leader | 2, 1, 15 | Commit "Try sending receipts from the replicas to the leader". The body gains half a round trip. |

## Measurements

Six four-core virtual machines and one generator. Four clusters of 12 shards ran on them side by side under equal open-loop load.
Each cell has three runs of 6 to 10 s. "Before" is 12a444c.

| PUT p50, ms | f128536 | Before | Chosen | Direct receipts |
|---|---|---|---|---|
| 4 KiB, 100/s | 15.9, 19.0, 21.2 | 15.7, 19.2, 20.1 | 12.5, 14.5, 15.9 | 11.8, 13.4, 15.1 |
| 64 KiB, 100/s | 17.9, 26.6, 23.4 | 17.5, 25.8, 23.4 | 14.1, 20.6, 18.4 | 13.4, 18.6, 16.8 |
| 64 to 256 KiB, 50/s | 20.1, 24.6, 22.2 | 21.8, 25.3, 21.4 | 17.4, 19.4, 18.4 | 15.9, 18.4, 17.2 |
| 4 MB, 3/s (30 samples) | 93, 130, 98 | 78, 102, 72 | 55, 90, 64 | 53, 93, 68 |

| Other effects | Before | Chosen | Direct receipts |
|---|---|---|---|
| p99 at 64 KiB, ms | 53, 66, 155 | 46, 56, 128 | 46, 50, 116 |
| Frames per PUT of 64 KiB, with heartbeats | 15.8, 15.7, 16.2 | 16.0, 16.4, 16.9 | 18.7, 18.8, 19.8 |
| CPU-ms per PUT of 64 KiB, with idle cost | 12.3, 15.6, 13.4 | 12.6, 15.3, 14.2 | 13.0, 15.7, 14.3 |
| The same at 4 MB | 130, 237, 138 | 134, 238, 142 | 135, 234, 146 |
| CPU-ms per PUT, network saturated | 5.9, 6.7, 7.5 | 6.5, 6.4, 6.6 | 6.4, 7.4, 6.2 |
| GET p50 beside overwrites, ms | 9.4, 15.9, 9.2 | 9.1, 18.2, 11.5 | 9.2, 13.8, 9.9 |
| p50 of listing a prefix that is being written, ms | 19, 48, 31 | 22, 59, 36 | 22, 53, 34 |

The chosen design has 78% of the p50 of f128536 at 64 KiB, and direct receipts have 72%. With the client's own round trip, one of
four is gone, and on these machines a round trip costs much more than a sync. Direct receipts were removed because peak throughput
is bound by CPU and packets. Both designs miss the goals for messages and CPU.

Where the cores are the limit, a PUT costs 6% more CPU: 4.92, 4.90 and 4.74 ms against 4.66, 4.62 and 4.48. Those are two new clusters of
six nodes side by side on eight cores of a busy machine, on tmpfs, with 9,000 PUTs of 64 to 256 KiB from 128 clients each.

With one cluster of 48 shards at 400 PUT/s, the slowest PUT in the second after a kill took 194, 129 and 101 ms before, and 137, 126 and
196 ms after.

Two smaller changes went in together. Intents reuse their rows and followers skip the lookup of a new key, which saves three Pebble keys
and three lookups per PUT. A commit notice waits for 100 ms without an append, where it left every 100 ms. Frames per PUT fell from 15.9,
15.2 and 15.4 to 14.9, 15.0 and 14.8. The change in CPU was below the noise. A PUT still writes three keys more than without intents.

## Wrong guesses

- Alternating runs of one cluster at a time showed nothing: the same build had a p50 of 20.6 and 34.1 ms within two minutes.
- The first version sent the intent one-way and the receipts in the call. The gateway could not tell whether an intent existed, so it had to
  keep the request's epoch, and four tests got a 503 after a wrong epoch. Now the intent is the call, and the receipts are one-way.
- A durable higher term can say "never will", but not "never gave": no disk holds that before the one sync. A ledger in memory whose ID the
  intent names says both, and needs no term.
- Promises alone never decide an intent after a power loss on all nodes. So a body that was absent from every witness aborted too. That was
  wrong once all copies of an acknowledged write were lost: the key reverted instead of failing. See [Lost bodies](#lost-bodies).
- Recovery first asked only members. After `cluster recover`, the only copy was on a node with a new ID, and a test lost its last object.
- A leader kept the ledger ID of a restarted follower until its next receipt. One crash could then leave an intent undecided.

## Lost bodies

A scenario wiped the body disks of both holders just after an acknowledgement. A GET then returned 200 instead of 503, because
recovery had aborted the intent. An absence must count only if the witness cannot have lost a copy.

| Option | Result |
|---|---|
| Count an absence only from a complete replica | Not built: repair restores the referenced bodies, but not the intent's, and so erases the evidence. |
| A durable counter of losses in the body store | Not built: it adds state, and any unrelated bad block would void an absence. |
| The witness includes the sum of its node's random disk IDs (chosen) | No new row or sync, and 9 bytes per witness. An emptied disk gets a new ID already. |

The owner acknowledges only receipts that equal a named witness, so an acknowledged copy is on the named disks. A loss before the intent is
part of the named set and blocks nothing. A running node can replace a disk while the leader remembers its old set, so it tells its
peers to forget it. If that message is lost, the witness counts as a possible loss until its next receipt. We first tried to expire witnesses after ten minutes,
but writes to idle shards then took 3.3 round trips on average instead of 3.

We did not abort as soon as absences from unchanged disks rule out a quorum. An old image keeps its disk ID, so one restored holder and
the voter that never had the body would abort a write whose other holder is only down. The abort still needs an absence from every witness.

Still open: old images, or deleted or corrupt segments, on all holders within the same 500 ms revert the key. An added disk counts as a
possible loss, which can ask for a needless write-off.
