# Disks that slow down after a burst

**Problem.** One virtual disk took 1,200 MiB/s for a second or two, and then 400 MiB/s without any pause. PUT p99 rose from 4-5 to 14-28 ms.
The [scheduler](disk-scheduler.md) learns a limit only from pauses, and otherwise keeps the disk busy. On a token bucket that keeps the tokens at zero, so every request waits.

**Design,** since [replaced in part](disk-scheduler-on-noisy-hosts.md). The scheduler measures windows of 20 ms of busy time. If one has under half of the peak rate, the disk was busy for 80% of it, and a client took over 2 ms,
all I/O is kept at 95% of the window's rate. Tokens then accumulate, and clients see the fast disk again. The limit holds for 1 s, or for 30 s if the disk slows to the same rate again soon after that.
During a hold and for up to 5 s after it, background work uses at most two pieces of 1 ms each.

**Model.** `BurstDisk` with 2 GiB of burst and 400 MiB/s, 500 writes and 500 reads of 64 KiB per second, 40 s. Latencies include 2 ms for the network. Writes take 2.9 and 3.0 ms without repair.

| | Repair before, MiB/s | After | Write p50, p99 before, ms | After |
|---|---|---|---|---|
| Receiver | 387 | 386 | 5.8, 7.4 | 2.9, 5.6 |
| Receiver with the log | 387 | 379 | 5.4, 7.2 | 3.0, 4.2 |
| Source | 387 | 384 | 10.1, 19.5 | 2.9, 5.7 |
| Source with the log | 387 | 383 | 10.4, 12.2 | 2.9, 5.8 |

- With the same large pieces after each hold, the 5 s that contained a new measurement had a p99 of 5 to 10 ms.
- **Wrong guess: two matching windows prove a limit.** One slowdown of 200 ms matched itself, and held repair at 206 MiB/s for 30 s. Only a second slowdown after the hold counts now.
- Small pieces are slower than half of the peak on any disk, so they would have confirmed a false limit for ever. They have a peak of their own.

**What remains.** The first slowdown cannot be foreseen, and the pieces in flight then delay clients. In an earlier state of this code, the 5 s around it had a write p99 of up to 7.3 ms,
and up to 66 ms if the disk slowed to 125 MiB/s.

**A real disk has not confirmed the gain.** The store alone wrote 3.2 GB of repair to a virtual disk at a load average of 70, alternately: 799, 643 and 720 MB/s before,
and 600, 844 and 626 after. A client's p99 was 5.3, 6.7 and 7.5 ms before, and 6.8, 19.4 and 7.4 after. That is too noisy to show a gain or a small loss.
`BenchmarkStore/put-repair-4MB` on an idle machine, with more bytes than the disk's burst, would decide it.
