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
| And twice the evidence after each failed trial | 762 | 23% |
| **And a second rate within 5% plus one piece, instead of 25%** (30 seeds) | 853 | 13% |
| No burst meter | 934 | 0 |

- **Wrong guess: a short pause tells a limit from noise.** An unlucky window is followed by a normal one whatever the scheduler does.
- **Wrong guess: small pieces need a peak of their own.** With one writer that peak was 640 MiB/s, so a limit of 400 was never confirmed. A retest now compares with the limit.
- Ignoring every pause that is shorter than those of a measured limit kept an estimate that was too high on Linux's limiter: read p99 rose from 2.6 to 7.5 times its value. Only pauses that resemble the isolated ones are ignored.
