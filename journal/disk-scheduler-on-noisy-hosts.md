# The disk scheduler on noisy hosts

**Problem.** On 90 virtual machines with uncapped disks, [28 to 65% of a receiver's batches waited for a disk that was a third busy](where-the-time-goes.md).
On 30 such machines, the scheduler enforced a false limit on two or three of eight receivers in every run, even where the host withheld only 2%. They wrote 95 to 160 MB/s.

## Method

- **The real store** on ext4, with the metadata on the same volume: eight callers write batches of 64 bodies of 56 KiB, beside 200 open-loop client writes of 64 KiB a second.
  Another process stops and continues it, for 1 to 50 ms at a time. The machine was shared, and each cell is one run of 2 GB.
- **The model** (`rebuild_test.go`) has the store's writers, the log's syncs and a lognormal tail. Stops affect the whole host, the hypervisor's I/O thread, or each of four cores.
  Another disk changes its speed by a lognormal factor. Only that one reproduced the false limits without stops.

## Which rule cost the time

| Real store, MB/s (time under a false limit) | No stops | 10% stopped | 30% | 60% |
|---|---|---|---|---|
| Before | 991 | 973 | 538 (25%) | 365 (19%) |
| Without the yield after a stall | 2,230 | 1,061 (47%) | 1,226 (53%) | 931 |

1. **The yield.** A background write of over 2 ms stopped all background work for four times as long. That is the natural tail of any virtual disk. It is removed; the burst meter now finds the disk that it was for.
2. **One slow window set a limit.** A stop of 10 ms, or a neighbor, makes a window of 20 ms slower than half of the best one. The next slow window within 25% of that rate held the limit for 30 s.
3. **Small pieces and one writer under that limit** made the disk slower still, which lowered the limit again.
4. **Any pause of 25 ms switched to pieces of 2 MiB,** which raised the clients' p50 to 2.6 times its value in the model. Only pauses of over 55 ms do now.

## Evidence for a limit

A stop delays a few requests, and a token bucket delays nearly all. A bucket also makes up for a pause, and then returns to exactly the same rate. [The manual](../docs/storage.md) has the resulting rules.

| Model: 900 MB/s times a factor with a sigma of 0.5 that changes every 150 ms; repair without a link's limit | MiB/s | Time under a limit |
|---|---|---|
| Three windows in which most requests are slow | 406 | 76% |
| And holds of 0.3, 3 and 30 s, each confirmed by the rate since the previous measurement | 682 | 38% |
| And more evidence after each failed trial | 762 | 23% |
| **And a second rate within 5% plus one piece, instead of 25%** (30 seeds) | 853 | 13% |
| No burst meter | 934 | 0 |

- **Wrong guess: a short pause tells a limit from noise.** An unlucky window is followed by a normal one whatever the scheduler does.
- **Wrong guess: small pieces need a peak of their own.** With one writer that peak was 640 MiB/s, so a limit of 400 was never confirmed. A retest now compares with the limit.
- Ignoring every pause that is shorter than those of a measured limit kept an estimate that was too high on Linux's limiter: read p99 rose from 2.6 to 7.5 times its value. Only pauses that resemble the isolated ones are ignored.
- **Wrong guess: the peak of any disk that does not seek at the moment can serve.** A hard disk's sequential scrub then set a peak, and its seeks a limit: 84 MiB/s of large bodies fell to 17. A peak now has to exceed a platter's rate.
- Doubling the hold whenever a rate repeats, without the check of the rate in between, raised the time under a false limit from 10 to 27%.
- The evidence that each failed trial adds made a real limit of 200 MiB/s beside 50% of stops hold only 40% of the time, at a p50 ratio of 2.4. A series of over a second now holds for 3 s, and a recovery after a stop is no failure: 90% and 1.2.

## Other changes, each by itself

| Change | Case in the model | Without | With |
|---|---|---|---|
| A request that a prompt one has overtaken no longer counts as load | 45% and 60% of each core withheld, MiB/s | 193, 98 | 287, 184 |
| Work makes up for 25 ms of a stop | A declared cap, 30% withheld; share of what clients leave | 82 to 86% | 94 to 95% |
| Small reads measure a sustained rate too | A source of 56 KiB bodies on 100 MiB/s; write p50 ratio | 2.6 | 1.0 |
| One small piece after three late requests | 40 MiB/s for 40 s; write p99 ratio | 9 to 60 | 4 to 13 |
| A piece's millisecond includes its fixed cost | A constant 200 MiB/s; write p50 ratio without and with the log | 2.3, 3.2 | 1.8, 2.3 |

Leaving overtaken requests out of the cost model gained nothing. The syncs of the four writers are not serial, and the store does not yield its core, so neither was changed.

## Result

The real store, alternately, three runs each:

| Stopped | Before, MB/s | After | Time under a false limit, before; after | Client write p50 alone; before; after, ms |
|---|---|---|---|---|
| 0 | 951, 1,089, 1,147 | 1,982, 1,845, 2,024 | 0 to 12%; 0 | 1.3; 1.6 to 1.9; 2.6 to 2.7 |
| 30% | 459, 427, 431 | 1,307, 1,261, 1,341 | 19 to 48%; 0 | 1.7; 1.7 to 2.6; 3.1 to 3.8 |
| 60% | 257, 154, 222 | 777, 712, 832 | 0 to 21%; 0 | 5.3; 6.5 to 8.4; 6.7 to 8.5 |

**The cost:** a disk that repair drives at its full speed adds 1.5 to 2 ms to a client's write, where it added 0.5. In the model that is a p50 ratio of 1.9 to 2.1, and of 1.2 to 1.9 at the 300 MB/s of a link.

Three nodes on **one** virtual disk of an idle machine pay that three times, since no scheduler sees the others (`heal --scenario single-replica --objects 40000`, alternately, both without a pacer):

| | Healed, s | PUT p50 ratio | PUT p99 ratio |
|---|---|---|---|
| Before; a third run reached the timeout of 55 s on a disturbed host | 10.5, 6.1 | 1.39, 1.56 | **4.4, 3.7** |
| After; the first on that host | 4.3, 3.0, 2.8 | **2.93, 3.30, 2.40** | **13.8, 2.03**, 0.57 |

So the yield had kept p50 there. Half the backlog on a disk with the log might do so too, but would leave one piece in flight on the noisy hosts. [Gaps between background writes](bug-repair-saturates-the-log-disk.md) now keep it, at half of the full speed above.

With a real limit and no controller above the scheduler, in the model. Cells cover a receiver and a source, with and without the log:

| Disk | Share of what clients leave | Write p50 ratio | Worst p99 ratio, before; after |
|---|---|---|---|
| 400 IOPS and 200 MiB/s, declared | 94 to 95% | 1.0 | 1.1; 1.1 |
| The same, hidden, for 30 s | 87 to 95% | 1.0 | **20; 20**. Linux's limiter is within 2 over 100 s. |
| 400 MiB/s after a burst | 94 to 99% | 1.0 | 1.6; 1.4 |
| 100 MiB/s | 90 to 99% | 1.0 | **27**; 1.6 |
| 40 MiB/s, for 40 s | 85 to 99% | 1.0 | **300; 15**. It is within 2 over four minutes. |

Three whole nodes in simulated time (`TestMeasureCappedRebuild -capped.mib 1000`) healed at 164 to 180 MiB/s on both capped disks and 196 to 213 on the one with a burst, with p99 ratios of at most 1.4 in every 5 s.
No real disk with a burst limit was available.

## What remains

- A hidden limit shows only when it is reached. Its three to eight pauses, or 0.5 s at 40 MiB/s, decide the p99 of a short rebuild.
- A limit of 400 IOPS without pauses is measured in bytes. Write p99 rises 3 to 12 times, and a receiver gets a quarter of what pieces of 2 MiB would allow. At 3,000 IOPS the bound holds.
- With 60% of each core withheld, the four writers are all held most of the time, and reach 170 to 180 MiB/s.
