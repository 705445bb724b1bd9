# Where the time goes: one replica of 300,000 bodies

**Method.** `kavrel-bench heal --scenario single-replica --timeline --no-refill --settle 1s --baseline 3s --dir /dev/shm` on an idle virtual machine with 32 AMD EPYC cores.
Three nodes, 18.5 GiB in 302,000 bodies, 500 PUT/s and 500 GET/s. Milestones are sampled every 50 ms. Shares come from the counters of each stage and of CPU time.

## The limit

| Resource | Counted from | Least time, s |
|---|---|---|
| Cores | 1.8 CPU-s per GiB of a [hashed copy](repair-cpu.md#the-limit), on 32 cores | 1.0 |
| tmpfs | 6.8 GB/s into [the store alone](parallel-background-writers.md#throughput-on-tmpfs) | 2.9 |
| **The default cap** | two sources, each at 62/64 of 2 GiB/s | **4.8** |

## At 372fef4: 9.9 s, 2.1 times the limit

There is one receiver, so the percentiles are of its bodies instead of machines.

| Phase | Ends at, s | Takes, s | Bound by |
|---|---|---|---|
| Kill, restart and join | 0.10 | 0.10 | the start of a process |
| Detection, plan and new learner | 0.15 | 0.05 | round trips |
| Snapshot | 1.20 | 1.05 | one goroutine, which decrypts and writes each page before it gets the next |
| First body | 1.20 | under 0.05 | fetches follow the scan |
| 50% of the bodies | 6.05 | 4.85 | the two sending goroutines |
| 90% | 9.15 | 3.10 | the same |
| Last body | 9.85 | 0.70 | the same: the last tenth is as fast as the others, so there is no tail |
| Last sync, completeness check and `wait-healed` | 9.88 | 0.03 | |

Each body is verified as it arrives, so verification is no phase. From the first body to 90%:

| Of 32 cores | Of the time of the two senders | Mean number of batches, of 15 that fit in memory |
|---|---|---|
| 5.1 the receiver | the remaining 74% copying and in `send`, which on loopback includes TCP's receive path | 11.9 queued at a source or on the wire |
| 4.4 both sources | 15% waiting for the link's rate, or yielding the core | 0.8 read from tmpfs |
| 22.5 idle, or the load generator | 10% waiting for credit, which includes the calibration's 3.5% | 1.1 hashed |
| | under 1% waiting for the cap | 1.5 written, 0.1 synced, 0.0 delayed by the latency controller |

So the machine mostly waits for two goroutines. Four of five batches queue behind them.

## After the changes below: 7.1 s, 1.5 times the limit

311,000 bodies, whose limit is 4.9 s. Two runs of 303,000 without the timeline took 7.12 and 7.41 s. The cluster's fourth wipe took 9.84 s, with a slower baseline too; that was not explained.
The two tables are from different machines of one type, and the builds did not alternate.

| Phase | Ends at, s | Takes, s | Before |
|---|---|---|---|
| Kill, restart, join, plan and new learner | 0.15 | 0.15 | 0.15 |
| Snapshot | 0.85 | 0.70 | 1.05 |
| First body | 0.90 | 0.05 | under 0.05 |
| 50% of the bodies | 4.35 | 3.45 | 4.85 |
| 90% | 6.55 | 2.20 | 3.10 |
| Last body | 7.10 | 0.55 | 0.70 |
| Healed | 7.12 | 0.02 | 0.03 |

Up to 90%, the receiver used 6.9 cores and the sources 5.1. Of the batches, 10.2 were queued at a source or on the wire, 1.2 read, 1.5 hashed and 2.2 written.
The two senders waited 11% of their time for credit and 11% for the rate or in a yield. That leaves 78% for `writev`. Bodies flow at 3.1 GiB/s, which is 79% of the cap.

## Each change by itself

One preloaded cluster was wiped several times, with a temporary switch for each variant. So the bodies grew from 152,000 to 171,000, and the rate is the figure to compare.
It includes the 0.7 s before the first body. Each cell lists single rebuilds, on a host that withheld at most 0.5 cores. The timeline's scrapes took a tenth of a core on each node, which raises every ratio here.

| Variant | MiB/s | CPU-s per GiB | PUT p99 ratio | GET p99 ratio |
|---|---|---|---|---|
| 372fef4 | 1,605 | 3.8 | 1.71 | 2.05 |
| **Four processors instead of twelve at the start** (chosen, after the first second) | 1,985 | 3.5 | 1.66 | 1.97 |
| **`writev` of 512 KiB without a copy** (chosen) | 1,968 | 3.2 | 1.47 | 1.93 |
| Reno instead of BBR on repair's sockets | 2,154 | 3.1 | 1.49 | 1.76 |
| A slack of 0.3 ms on the probes' round trip | 1,972 | 3.5 | 1.78 | 2.19 |
| The slack and Reno | 2,279 | 3.3 | 2.07 | 2.26 |
| The slack and `writev` | 2,585 | 3.2 | 1.73 | 2.47 |
| All three | 2,704, 2,651 | 2.9, 3.2 | 1.55, 2.05 | 1.78, 2.63 |
| That with four processors | 2,606 | 3.3 | 2.19 | 2.68 |
| That with writes of 256 KiB | 2,299 | 3.4 | 2.40 | 3.24 |
| That with batches of 2 MiB | 2,560 | 3.5 | 1.80 | 2.31 |
| That without `sched_yield` | 2,385 | 3.2 | 2.76 | 3.57 |
| That with a slack of 1 ms | 2,630 | 3.3 | 2.63 | 3.11 |

- **Why twelve processors were slower.** The senders waited 15% of their time for credit instead of 10%, and with the slack the difference disappears. So more processors lengthen the probes, which shrinks the windows.
  A likely cause is that more wake-ups go to halted virtual cores.
- **Wrong guess: the probes are too strict.** They allow 40% of a round trip that is far shorter than a request, which looked absurd. But p99 follows the slack. With it, 311,000 bodies healed in
  **6.86 s, at p99 ratios of 2.05 and 2.47**. That is outside the bound, so the slack was not kept.
- **The snapshot** was stop-and-wait. In a profile of 80,000 objects, the receiver wrote for 35% of its time, and both ends of the link worked for 28%. The receiver now answers a page before it writes it.
- **Reno** did not repeat its gain on top of the chosen changes: 2,551 MiB/s against 2,658 and 2,729. It would also override an operator's choice, and was not kept.

## Go's poller, which was not the cause

When Go's network poller wakes a single goroutine, the polling thread runs it, and nothing polls until another thread becomes idle. In a probe with eight idle processors, one connection
computed for 5 ms after each read, and a second connection sent an echo request 1 ms into that. Median round trips of three runs:

| Between steps of 0.25 ms | Round trip, ms |
|---|---|
| Nothing | 4.20, 4.17, 4.18 |
| `sched_yield` | 4.50, 4.47, 4.39 |
| `runtime.Gosched`, which wakes a thread | 0.11, 0.12, 0.15 |

With `Gosched` in repair's sender, reader and hashing, and with the slack, the p99 ratios stayed at 2.05 and 2.47. Those loops already wake other goroutines with each credit, which probably closes the gap. It was not kept.

## A slow disk taught the controller a wrong baseline

In the [controller's model](pace.md), a disk falls to 40 MiB/s after 40 MiB, beside 200 requests a second. The first decrease leaves 32 MiB queued, so the next second starts almost no work and still has its latency.
That second counted as usual. After two of them the usual p99 was 63 ms instead of 7, and in three of eight seeds the rebuild ran at a p50 ratio of 47.

A second is now usual only if the one before had no background work either. The p50 ratio is 1.0 in all eight, and the rebuild still takes 74 s. A lasting rise with another cause costs a rebuild 5.2 s instead of 4.3.

**p99 still misses there,** with ratios of 7 to 18, and 2.1 to 5.7 at 100 MiB/s: the controller finds such a limit by exceeding it, and each excess lasts until the queue has drained.
The model has no disk scheduler, which keeps that queue out of a real device. Whole nodes were measured only [at 200 MiB/s](../docs/performance.md#one-receiver-on-capped-hardware).

## A gate on lookups, without a gain

In `overflow`, all 24 shards of the resumed node locate and fetch small bodies at once. A prototype let a source run one large lookup and two reads at a time.
Its PUT p99 ratios were 2.42 and 2.84, against 5.27 and, with 24 processors, 4.77.

The commit "Spread a source's lookups of many small bodies" made that safe for slow disks: two slots, each held for at most 5 ms. It had 3.05, 2.76 and 2.31, against 2.99 without it.
With 150,000 bodies of 1 KiB it had 2.03 and 3.61 for PUT and GET, against 2.57 and 3.24. So the prototype's gain was probably noise, and the gate was removed.
The figures of this series in the manual include it, except those of 1 KiB bodies and one run of `overflow`.

## What stands in the way

| Goal | Measured | Obstacle |
|---|---|---|
| The limit of 4.8 s | 7.1 s | **P4.** GET p99 is at 1.8 to 1.9 times its usual 2.0 to 2.4 ms, and all but one of the variants with a slack exceeded 2. The snapshot's 0.7 s remains, because no body is fetched during it. |
| p99 within 1.75 | PUT 1.63, 1.64; GET 1.80, 1.93 | The faster rebuild dilutes the second of the kill less, which had 2.5 to 3.9 in those runs. Before, the ratios were 1.5 to 1.7. What delays the other requests is not known: `sched_yield` helps, so threads do wait for cores although 20 are idle. Kernel time slices of 0.2 ms (`sched_setattr`) gave 2.09 and 2.15 against 2.47 for GETs in a disturbed series, which decides nothing. |
| 2.2 CPU-s per GiB | 3.2, 3.3 | [The floor is 2.1 to 2.2](repair-cpu.md#the-limit). The rest is wake-ups and buffers that change cores. |
| `wiped-node`: p99 within 2 | the higher of PUT's and GET's: 2.0, 2.4, 2.8, 3.1, 3.2 | p99 is the third slowest of 250 requests, and [the kill alone delays one or two](stalled-nodes.md#limits). The slowest PUT took 13 to 32 ms. The earlier 1.7 and 1.8 had twelve processors throughout; no run compared the two. |
| `overflow`: p99 within 2 | 2.3 to 3.1 | The first second, at 2.9 to 3.8. Neither 24 processors nor the gate removed it, so the sources' lookups are not shown to be the cause. The catch-up of the log is the remaining suspect. |
| `bad-source`: p99 within 2 | 1.8, 2.2 | The [pause and the two kills](stalled-nodes.md#limits) use most of the requests that p99 allows. |
