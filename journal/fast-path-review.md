# Review of the fast paths

An independent reading of `aa45179..00b8771`: the parallel commit, elections, inline handlers, the row cache, verification by tags,
hashing on arrival, huge pages, the repair window and connections in advance. It found no lost write, stale answer or hang.
It was short, and most conclusions below rest on reading. It did not cover the code of `iosched`, `chunkstore`, `admin` and `bench`,
and covered only part of the queueing verdict.

## Suspicions

| Suspicion | Result |
|---|---|
| Calibrations set `HasWaited`, so a window at the upload cap grows until it overflows to the minimum. | Wrong guess. In the model, at 50 MB/s for 24 minutes with delays of 0.25 to 30 ms, `windowScale` settles at 8 to 185 and the rate at 98 to 100% of the cap. No explicit limit exists, so `TestWindowStaysBoundedInALongRebuildAtTheUploadCap` stays. |
| A shrinking window grants no further credit. | A read up to the granted offset always grants a whole window. |
| A prediction rotates call records on the leader alone. | Only `AdvanceEpoch` rotates them, and it conflicts with every intent. A prediction adds only false positives to the filters. |
| The body of an open intent is collected. | Its epoch cannot close, for the same reason. |
| `cancelIntent` stores a success under a request ID that an SDK's retry repeats. | Only cluster version 1 derives request IDs, and it has no intents. |
| The row cache serves a row between a commit and its invalidation. | Writes are recorded before the commit, and a row carries the batch count from before its read. |
| A recorded hash hides damage in the spool, or outlives its buffer. | The spool checks a CRC first, and `buffer.Get` discards the hash. |

The `Version1` tests of `internal/shard` and `TestReleasedClusterUpgradesAndReturnsUnderLoad` passed once on `00b8771`.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `TestRepairTakesMostOfALinkWithinTwiceTheClientLatency` | share from 0.55-0.75 to 0.85 | stricter |
| `TestRepairUsesSpareTimeWithinTwiceTheClientLatency` | one rate from 105 to 131 MiB/s | stricter |
| `TestRequestCostIsIndependentOfClusterSize` | 4 round trips to 3 | stricter |
| `TestDelayThatRepairDoesNotCauseDoesNotSlowIt`, `TestQueueDoesNotBecomePartOfTheBaseline`, `TestDescriptorLimitIsNeitherAbsenceNorDamage` | constants inlined or renamed | same values |
| `TestStagedTransfersKeepBytesWithAnyNumberOfFreeSlots` | smaller vectors, same total | needed, because large ones bypass staging |
| `TestWritesWithUnscheduledLogSyncsStayWithinTwiceTheirLatency` | sets `HasLog` | narrower: it no longer covers a log that shares the disk under another device number |
| `TestForwardedBodyIsDurableWhenAcknowledged` | expects one resent body fewer | still exact; the metric no longer counts a failed resend |

## Risks left

- The calibration clock only advances. Repeated jumps of a wall clock that add up to over 230 years overflow it, and links then calibrate
  permanently, at their floor. This was not reproduced.
- `metastore` uses a Pebble constructor whose name ends in `ForTest`, which an upgrade may remove.
- An idle leader's heartbeat may be 0.5 s late before its followers campaign, instead of 1 s.
