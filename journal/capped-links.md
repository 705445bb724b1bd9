# Rebuilds on capped links, and a receiver's noise that excused its source's queue

## Problem and method

On [separate machines](one-controller.md), whose hosts withheld 20 to 60% of their time, one receiver got 52 to 100 of 106 MiB/s. That shows nothing about the goal of 85%.
[`bench/capped-link.sh`](../docs/benchmarks.md#capped-links) runs real nodes on tmpfs in network namespaces, with `tbf` at 1 Gbit/s in each direction. The kernel had no `netem`, so `kavrel-delay` supplies the delay.
That link carries 114 MiB/s of payload. A share is of that less the clients' writes. It ignores the GETs that the wiped gateway fetches from its peers, and includes the restart.

## One receiver

Three nodes and three shards on three cores of 32, beside seven other cases. Small bodies have 64 to 256 KiB, at 80 PUT/s and 160 GET/s. Large ones have 4 MB, at 4 and 8.
Each cell has three alternating runs. The host disturbed the first of each: its cores waited 1,035 and 641 s in all, against 3 to 79 s. Ratios are from the third second on.
With large bodies, the bench counted up to half more lost bytes than were uploaded, probably from retries of the preload. Their rates count only the upload.

| Bodies; added round trip | Code | MiB/s | Share, % | Highest p50 ratio | PUT p99 ratio | GET p99 ratio |
|---|---|---|---|---|---|---|
| Small; 0.1 ms | 606f8406 | 32, 76, 82 | 31, 75, 80 | 9.3, 1.4, 1.4 | 49, 1.7, 1.4 | 52, 1.5, 1.5 |
| | now | 68, 79, 80 | **67, 78, 78** | 1.9, 1.8, 1.6 | 1.8, 1.6, 1.6 | 2.0, 1.9, 1.9 |
| Small; 2 ms | 606f8406 | 26, 78, 80 | 25, 77, 79 | 11, 1.7, 1.5 | 23, 1.8, 1.5 | 48, 1.8, 1.5 |
| | now | 81, 86, 89 | **80, 84,** 88 | 1.9, 2.0, 1.9 | 1.6, 1.8, 1.6 | 1.7, **2.2, 2.6** |
| Large; 0.1 ms | 606f8406 | 38, 75, 75 | 38, 76, 76 | 6.3, 1.2, 1.2 | 35, 0.7, 1.2 | 36, 2.2, 2.5 |
| | now | 74, 84, 77 | **75,** 86, **78** | 1.3, 1.5, 1.3 | 0.9, 1.8, 2.0 | 1.9, **4.4, 2.6** |
| Large; 2 ms | 606f8406 | 53, 73, 80 | 53, 74, 81 | 1.2, 1.3, 1.6 | 0.5, 1.6, 1.2 | 1.8, 2.7, 2.5 |
| | now | 71, 84, 84 | **72,** 85, 85 | 1.5, 1.5, 1.4 | 0.6, 1.1, 1.1 | **3.3, 4.2, 3.4** |

**The goal is missed, and a larger window cannot meet it,** because GET is already at or beyond its bound. The changes since 606f8406 gain up to 11 points in the undisturbed runs, and cost GET latency.
The likely cause of both is the half round trip more; the changes were not measured singly. With large bodies, a GET p99 rests on under 200 requests.

Large bodies lose rate to the receiver's own uplink. Its gateway's bursts fill that for about a fifth of the time, and credits and probes wait behind them while the downlink is free.
In single runs on a busy machine, the rate was 75 MiB/s, 83 without the cap on that uplink, and 81 without clients on that gateway.

## Six nodes

**Not measured on a quiet machine.** With 48 shards, 20 of 24 runs reached their timeout of 200 s, many in the preload, which then passed through the single-threaded delay. The other four had p50 ratios of 3 to 18 with either code.
Whether the nodes or the five cores of each case were at fault is unknown. The preload now bypasses the delay. One later run on a busy machine, with small bodies at 150 PUT/s and 150 GET/s,
had 106 MiB/s at **p50 ratios of 2.5 and 3.1**, and p99 ratios of 2.4 and 1.9.

## A noisy or distant receiver

A review of the pause found this, but it does not need the pause. A link tolerates 1.4 times its usual round trip. If that is 20 ms because of the receiver alone, 8 ms of queue form on the source's uplink, whose clients have a round trip of 0.2 ms.

**Fix (version 5).** If a link's usual round trip is over twice the source's, each probe makes the source ping another peer first. The pings have their own baseline, calibrations and pauses. While their mean is late, they bound the window's step.

Real nodes: two capped sources with all clients, and an uncapped receiver that is 20 ms away, or stopped by SIGSTOP for 8 of 11 ms.

| Receiver | Code | MiB/s | PUT p50 ratio | GET p50 ratio | Higher p99 ratio |
|---|---|---|---|---|---|
| Distant | 606f8406 | 88, 116, 96 | 2.3, 2.6, 2.0 | 7.5, 3.1, 2.6 | 4.8, 3.4, 2.7 |
| | before the pings, busy machine | 83 | 3.6 | 7.5 | 5.5 |
| | pings | 86, 88, 85 | 1.5, 1.5, 1.5 | 1.6, **2.1**, 1.7 | **2.0, 6.4, 2.2** |
| | pings, busy machine | 84 | 1.4 | **5.5**, unexplained | **3.7** |
| Stopped | 606f8406 | 47, 51, 53 | 1.3, 1.0, 1.1 | 2.0, 1.1, 1.2 | 3.6, 3.8, 4.0 |
| | before the pings, busy machine | 94 | 3.4 | 5.2 | 6.0 |
| | pings | 78, 80, 91 | 1.2, 1.2, 1.3 | 2.0, 1.5, **2.1** | **4.5, 3.6, 3.7** |
| | control at 1 MiB/s, busy machine | | 1.1 | 1.4 | 2.2 |

| Model, one capped source | Share, p50 and p99 ratio without pings | With them |
|---|---|---|
| A round trip of 10 ms | 97%, 2.1, 2.6 | 85%, 1.3, 1.8 |
| Jitter of 3 ms | 88%, 1.6, 2.9 | 81%, 1.2, 1.7 |
| Jitter of 20 ms | 80%, 3.6, 8.7 | 69%, 1.3, **3.3** |

p99 remains a known issue: a window that covers 20 ms no longer stops the source during its clients' bursts. A source without a third peer has no such bound.

**Cost,** in the model of the headline with two sources: 253 MB/s as before, and 249 as before with 5 ms of jitter at the receiver. If 15 ms begin there during the rebuild, 131 instead of 138.
If they begin at both sources, 109 instead of 154, mostly because the probes wait for the pings.

| Rejected | Why |
|---|---|
| Always take the lower of both steps | The minimum of noisy steps is biased: 91 instead of 142 MB/s with a receiver's jitter of 15 ms. |
| The step of the pings' mean | It lags. p99 ratios were up to 5.9 or 6.8, against 3.4. |
| Also halve the rate after a late ping | No gain. |
| The shortest of the recent probes as the signal | A saturated core has no short probes, so starved receivers would stop again. Not built. |
| Pings beside the probes | A calibration would get the ping from before its queue has drained. Not built. |

The tests are in `internal/repair/schedule/source_path_test.go`.

## Half of a small cap

With `repair-rate` at 200 KiB, two sources gave 0.18 MiB/s together. **Wrong guess: hedged fetches.** They uploaded only 1.03 times the loss.
The token bucket's burst and the reserve for handshakes each took 64 KiB, up to a quarter of the cap. The burst now starts at 8 KiB, which gives 0.27 MiB/s, or 71% of the cap instead of 50%, and 92% of a cap of 1 MiB instead of 88%.
The reserve stays, because the exact cap rests on it. `repair.TestSmallUploadLimitIsUsedAndLeavesItsReserve` keeps both.
