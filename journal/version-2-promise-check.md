# Promise check of cluster version 2, and review of sealed bodies

A model that wrote none of the changes since f128536 repeated the [promise check](promise-check.md) and reviewed the body
format, the writer and predicted epochs. No acknowledged write was lost, and no answer was wrong.

## Separate machines

Five servers (2-core virtual machines, 8 GiB volumes, default flags) and one client machine. Each run was made once.
A restart after a power loss is a reboot, without the runtime directory. Runs A and B have 40 shards and seven workloads:

| `kavrel-bench` | Flags |
|---|---|
| `load --read-back --check-etag` | `--size 1KiB-200KiB --put-rate 50 --get-rate 150 --list-rate 2 --overwrite-fraction 0.2 --delete-fraction 0.05` |
| the same | `--size 200KiB-9MiB --put-rate 0.7 --get-rate 50 --range 150KiB` |
| the same | `--size 5MiB-13MiB --put-workers 4 --get-workers 2 --client-rate 400KB-1200KB`, so faults meet slow uploads of several chunks |
| `history` | `--timeout 3s --interval 150ms --max-size 200KiB` |
| `history` | `--timeout 20s --clients 48 --interval 200ms --max-size 6KiB` |
| `history` | `--timeout 500ms --clients 24 --interval 50ms --max-size 6KiB` |
| `history` | `--timeout 3s --clients 3 --interval 1s --max-size 6MiB` |

The first four use nodes 0 to 2. The others use all five, and in run A start at second 36.

### Run A: every kind of fault

The build is `8451910`.

| Second | Fault |
|---|---|
| 8-31 | Node 3's clock is 3 h ahead, and node 4's 5 h behind. |
| 45, 70 | Power loss of node 0 for 7 s; of all nodes. |
| 95 | Node 2 is wiped, and loses power 3 s later. |
| 135-161 | Node 3 has no power. At 141, node 4 stops cleanly and reboots, which needs its tokens. |
| 172, 200 | Node 0 is cut off for 18 s; nodes 0 and 1 for 15 s. |
| 225-245 | Node 1's packets are delayed by 100 ms. It loses power at 233. |
| 252, 261 | Node 2's disk has 40 IOPS for 8 s; power loss of all nodes. |
| 280 | Node 3 cannot send for 14 s. |
| 312 | Node 1 is wiped, and all nodes lose power 3 s later. |

| Promise | Verdict | Figures |
|---|---|---|
| P1: an acknowledged write survives | held | The read-back of 12,795 keys and of the histories found no loss. |
| P2: a read is current and exact | held | 175,474 operations in four histories are linearizable. None of 68,221 GETs was wrong, of which 16,487 read a range. |
| P3: a minority refuses within about ten seconds | held | None of 1,209 requests to a node that was cut off alone succeeded. A 503 took at most 11.9 s. With two nodes cut off, no key was served on both sides. |
| One failed or slow node only delays the others' clients | held | With a 20 s timeout, none of their requests failed or took more than 1.6 s. |
| A clean reboot serves while another node is down | held | With that timeout, only connections to the two stopped processes failed. |
| P5: every copy within ten minutes | held | Healed 43 s after the last restart, of which the load covered the first 12. `verify` found 188,367 good copies and no bad one. |
| `status` reports no false loss | held | None of 303 answers said LOST. |
| I8: no clock is trusted for safety | held | None of 8,949 operations in the first 45 s failed. The skewed nodes served no client meanwhile. |

### Run B: body syncs

These machines keep direct writes in a power loss, so run A cannot notice a missing sync after a write over prefilled zeros.
Run B therefore uses `385ff2d` with `O_DIRECT` removed through `go build -overlay`. In 120 s, all nodes lost power five times:
twice without another fault, 4 s into a node's backfill, 7 s after a wipe, and 3 s after all had restarted from `kill -9`.

| Build | Result |
|---|---|
| Buffered writes | 4,660 keys were read back, and 75,557 operations are linearizable. Healed 19 s after the last restart, with 88,551 good copies and no bad one. Four slow PUTs exhausted their attempts on broken connections. |
| Control: buffered writes without `fdatasync`, one power loss | 578 acknowledged objects were lost. Each was a 503, and `verify` reported 1,734 missing copies. |

### Run C: predicted routes

`385ff2d` with 200 shards and about six requests a second, so that routes become stale. Nodes 3 and 4 were each cut off
for 150 s, which left their common shards behind the others' epoch. Node 2 was then paused for 8 s, and node 3 lost power.

The gateways counted 25 wrongly predicted epochs. All 673 operations are linearizable, and the read-back and `verify` passed.
None of the history's 68 requests to a node that was cut off succeeded. Of its 440 requests after the partition, only the
four to the node without power failed. `load` gave up on 49 operations.

## Local processes

Five runs of `kavrel-bench faults`, with three to five nodes and bodies of up to 700 KiB or 9 MiB, passed: 100 faults and
52,734 operations.

Two more runs used four nodes at `--memory 128MiB` behind a recording TCP proxy. An overlay overwrote every buffer at its last
release and saved every chunk key. One of the runs had the race detector.

| Check | Result |
|---|---|
| Known plaintext in the spool, in the body directories or in peer traffic, including a repair | none |
| 116 keys in the body directories or in peer traffic | none; as a control, all were found in the metadata |
| 1,758 keys in debug logs of both formats, or in the output of admin commands, in five encodings | none, and no key repeated |
| 855 bits inverted in peer traffic, 25 kills and pauses, with slow clients and range reads | no wrong answer, no operation failed after its retries, no bad copy, no data race |

## Review

- **Nonces.** A `Sealer` only advances. A chunk that moves to the spool keeps its sealed prefix, and a resend, a new ID and
  `restoreChunk` reuse the sealed bytes. A client's retry gets a new key.
- **Unchecked tags.** Every block is compared with a chaining value under the committed hash before it is decrypted, which also binds
  its offset. CTR from counter 2 is GCM's key stream, and 4,096 counters cannot overflow. The last tag of each piece is checked
  before any of it is released, which detects a wrong key. The other tags would add nothing.
- **The spool.** Each entry has a random key that stays in memory, and encrypts an offset once. Its CRC detects rot, but not
  deliberate changes by someone who can write to the data directory, who can also change the metadata.
- **Raw bodies.** Only the sealer's output, or a body whose committed reference is sealed, is marked as ciphertext. Every receiver
  verifies it. Decryption in place touches only buffers that no one else holds.
- **The writer.** A receipt follows the sync and the index row. Zeros lie only after the last record. Recovery syncs a file
  before it indexes its tail, and hashes those bodies. Unchecked segments keep a node's replicas incomplete.
- **Predicted epochs.** Apply checks the epoch and the receipts, and an orphan is deleted only once the log has closed its epoch,
  so I5 does not depend on a prediction. A request keeps its epoch after an unknown outcome, which I10 needs.

| Finding | Change | Test |
|---|---|---|
| If a fragment expired before its sender saw the confirmation, `StoreBody` waited for it until the upload's timeout. | An expired stream leaves a tombstone, so the gateway resends at once. | `replica.TestExpiredFragmentIsReportedEvenIfItWasNotConfirmed` |
| Keys were redacted by `fmt`, but not in JSON. No code logged a reference. | `Key.MarshalJSON` | `chunk.TestKeyIsRedactedInAJSONLog` |
| In run A, `status` called a shard's repair stalled about 35 s after its source had returned. | The first fetched body ends a stall. | `TestStallEndsWithTheFirstFetchedBody` |
| The crash test passed without the sync of a write over zeros, because its bodies were too large for prefilling. | It also uses small bodies. | `chunkstore.TestCrashAtEachOperation` |
| A wrongly predicted epoch together with a lost response gives a 503. | None: with another epoch, the test's deletion takes effect twice. It is a documented limit. | `gateway.TestRequestWithAPredictedEpochTakesEffectAtMostOnce` |

One observation was not followed up. In runs A and B, repair moved 2 to 8 MiB/s during the load and its read-back, about the floor
that P5 needs, although some shards had one complete voter. Without load it reached 186 MiB/s.

## Not checked

- P4, and P5 under load that lasts until the cluster has healed.
- A disk that loses direct writes from its cache, and torn 4 KiB blocks.
- On separate machines: the spool under memory pressure, damage to a segment whose check is deferred, restored disks,
  bodies of format 1 and mixed releases.
- Multipart uploads and versioning under faults.
