# Repair saturated the disk that holds the log

**Found by** the measurement that followed [the removal of the yield after a stall](disk-scheduler-on-noisy-hosts.md#result).
With three nodes on one virtual disk, PUT p50 rose 2.4 to 3.3 times during a rebuild, against 1.4 to 1.6 at commit 606f8406. In the model, the log on a disk of a constant 200 MiB/s gave 2.3.

## Cause

The scheduler bounded the background backlog to 1 ms, but refilled it at once. A PUT is a chain of six or more device requests for its body and the log, and each waited for that backlog.
The yield had left gaps by accident, and [backfill had left the latency controller](one-controller.md).
The model's virtual disk hid this, because its latencies overlap. One that serves a request at a time gives a p50 ratio of 2.8.

## Fix

On a disk with the log and recent clients, each background write delays the next by its modelled cost over 0.5 at the disk's best speed of the last two minutes, or over 0.6 at its current speed if that is longer.
A stop of the host changes one sample of the cost model, and work makes up for 25 ms of it. The rule does not apply to a disk that seeks or is kept below a limit, so capped disks keep their rate.

| Model, two seeds: MiB/s (write p50 ratio) | 900 MB/s, no link | A link of 286 MiB/s; six kinds of stops | Constant 200 MiB/s | 400 MiB/s after a burst |
|---|---|---|---|---|
| Before | 811 (1.98) | 258 to 291 | 166 (**2.16**) | 383 |
| One background request at a time | 569 (1.37) | **196** to 281 | 163 (**2.14**) | 386 |
| Half of the burst meter's peak rate | 393 (1.17) | 251 to 276 | 166 (**2.16**): it has no peak | 387 |
| Half of the time at the current speed | 306 (1.12) | 252 to 282 | 89 (1.23) | 402, but no limit is found and the p99 ratio is 1.99 |
| Half at the best speed | 429 (1.20) | 258 to 293 | 95 (1.27) | 386 |
| **That, and 0.6 at the current speed** | 371 (1.16) | 255 to 282 | 96 (1.28) | 386 |

With 0.75 instead of 0.6, a disk of varying speed spent 20.3% of its time under a false limit, where its test allows 20%. The rule also kept the retest of a sustained rate below that rate, so a retest is exempt.

Three real nodes on one virtual disk of a **busy** 32-core machine, with a load average of 9 to 94:
`kavrel-bench heal --scenario single-replica --objects 9000 --delete-wiped --put-rate 300 --get-rate 300 --settle 1s --baseline 3s --no-refill`.
A ratio rests on 300 to 900 requests and includes the second of the kill. The baselines' PUT p99 varied from 2 to 40 ms, so the p99 ratios are weak evidence. The last two rows alternated.

| Build | Healed, s | PUT p50 ratio | PUT p99 ratio |
|---|---|---|---|
| Before, five runs | 1.1 to 1.6 | **2.65**, 1.91, **2.40, 3.30, 2.09** | 0.61 to **2.68** |
| Half at the current speed, two | 2.2, 2.4 | 1.45, 1.53 | 1.82, 1.56 |
| A third at the best speed, two | 2.7, 2.8 | 0.66, 1.35 | 0.39, 1.49 |
| Half at the best speed, nine | 1.0 to 2.7 | 0.67 to 1.69, and once **3.50** | 0.95 to **5.11**; five above 2 |
| 606f8406, four earlier runs | 0.8 to 1.7 | 0.66 to 1.21 | 0.69 to **4.07**; one above 2 |
| 606f8406, three | 3.1, 3.1, 3.9 | 1.02, 1.32, 1.35 | 1.36, 1.27, 1.42 |
| **The fix**, five | 2.1, 1.9, 2.0, 2.2, 2.5 | 1.27, 1.39, 1.42, 1.40, 1.47 | 1.71, 1.60, 1.61, **2.38**, 1.53 |

**Wrong guess: the best speed suffices.** The run at 3.50 was also the slowest, which suggests [the slow disk](shared-disk.md#the-slow-disk-in-long-rebuilds). In the model, a disk that falls to 52% of its speed is saturated again, at a p50 ratio of 2.4.

## Cost

Beside clients, a receiver gets 40 to 50% of an uncapped disk that holds the log: about 420 MB/s on the real disk, by one sample of its cost model. That is above the 200 to 330 MB/s that the links of the 90 machines deliver, but the rule was not run there.
A limit that is not declared and lies above that rate is never reached, so repair gets under 85% of it. Neither an idle machine nor a rebuild of over 3 s was measured with real nodes.

## Tests

`iosched.TestSlowDiskWithTheLogKeepsTheBound`, `iosched.TestFastSerialDiskWithTheLogKeepsTheBound` and `iosched.TestLogDiskThatSlowsDownDuringARebuildKeepsTheBound` fail without the fix.
Two tests required a receiver to saturate a disk with the log, and now expect its share: `TestStopsOfTheHostCostOnlyTheirOwnTime` half of its earlier rate, and `TestWritesWithUnscheduledLogSyncsStayWithinTwiceTheirLatency` 500 MiB/s instead of 800.
