# An acknowledged PUT reverted, and an interrupted one blocked its key

Found by the review of the [parallel commit](parallel-commit.md#lost-bodies), and confirmed on real processes by independent tests.
Four symptoms had one cause.

| Trigger | Symptom |
|---|---|
| All nodes crash just after an acknowledgement, and their body disks return to older images | GET gives the previous version, not 503 |
| All nodes crash during PUTs, and two return | 503 for the key, for listings and for changes of the bucket |
| The same, and a change of the bucket is refused | 503 for every write of that bucket in the shard |
| All nodes crash during PUTs, and return with an added disk | `write_lost`, although nothing was lost |

## Cause

A PUT of one chunk was acknowledged while the proof of its receipts was only in memory. After restarts, "never stored" and "stored and
lost" leave the same bytes on every disk. Recovery had to guess: an abort reverted a key, and waiting blocked it.

## Fix

No node proposes an intent, at any cluster version. A PUT of one chunk stores its body first and then commits the reference with its
receipts, as parts always did. The gateway's intent call, the ledgers, the owner's table and the predicted results are deleted.

What remains applies and decides the intents of 1d27b62. A leader answers that release's gateways with the refusal that they already
know. A follower names no ledger, so no leader of 1d27b62 acknowledges on its receipt.

The cost is one round trip and one sync for each such PUT: four round trips with the client's, instead of three. At 500 PUT/s on six nodes of one
otherwise idle 32-core machine, alternately (`kavrel-bench throughput --workloads put-latency --duration 10s`):

| Commit | p50 in ms | p99 in ms |
|---|---|---|
| b1e38ff, before | 2.9, 2.6, 3.9 | 6.4, 5.6, 8.5 |
| 6a58e57, after | 3.6, 4.5, 6.0 | 6.0, 8.5, 12.0 |

The pairs give 25, 75 and 52% at p50, where 28% was expected. Both builds became slower from run to run.

| Option | Why not |
|---|---|
| Sync the ledger | It can return to an old image too. |
| Never abort after restarts | Every power loss during a PUT would need a write-off. |
| The same, only for the intents of 1d27b62 | An ordinary crash before an upgrade would need write-offs, to cover the loss of every copy within the same 500 ms. |

So an intent that 1d27b62 leaves open is decided as that release would, with [its limits](../docs/upgrade.md#interrupted-writes).

## Tests

`test/scenarios/commit_test.go` has every fault scenario of the parallel commit on the ordinary path. These fail on 1d27b62:

- `TestOldImagesOfAllBodyDisksDoNotRevertAnAcknowledgedPut`
- `TestMajorityServesEveryRequestAfterACrashDuringAPut`
- `TestChangedDisksAfterACrashDuringAPutNeedNoWriteOff`

`test/scenarios/intents_test.go` appends intents to the log itself, and keeps the assertions on their recovery.

The script for the refused change of a bucket required an undecided key in its set-up, which no longer occurs. A copy without that
requirement passes.
