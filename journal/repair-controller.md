# A controller on the tail of client latency, tried and removed

Commit 86e5f07 has the controller with its tests, and 1cd2862 the additional background writers. Both were removed: they passed the model and slowed real rebuilds.
The default cap of 2 GiB/s, a floor of at most 100 MiB/s whatever the cap, and the resumed search of the missing set remain.

[A controller on each node](pace.md) has since replaced the start rate.

## Problem

300,000 bodies take 44 s on tmpfs at ff7e82e. The [start rate](bug-rebuild-exceeds-latency-bound.md) begins below its floor and needs 20 s to reach the cap.
It aims at the mean, so it does not protect p99 on a disk that slows after a burst.

## Design

- Each node counts the commits, body writes and body reads beyond 1.75 times their usual p99, with 1 ms added to both. The receiver takes the highest share.
- The rate's logarithm falls by 20 per late second and grows by 0.08 per second, which cancel at a share of 0.4%.
- Within that budget the rate doubles per 100 ms, until it would heal the backlog in 12 s.
- At a share above 5%, jobs start at the floor. At most 1.5 times their mean number run, plus one.

## The model

One disk serves 4 GB/s until its burst is used, and then 400 MiB/s, beside 500 client writes per second. The cap is 2 GiB/s. The figures are for a receiver's first rebuild.

| Burst, backlog, GiB | Start rate: s, p99 ratio | Controller: s, p99 ratio |
|---|---|---|
| 1, 2 | 17, 1.3 | 6.0, 1.4 |
| 1, 4 | 21, **78** | 12, 1.4 |
| 1, 18 | 76, **83** | 55, 1.4 |
| 2, 4 | 20, 1.3 | 7.3, **2.8** |
| 4, 6 | 23, 1.4 | 6.6, **4.8** |
| 4, 18 | 56, **81** | 45, 1.4 |
| 8, 12 | 27, 1.4 | 18, **13** |
| 16, 72 | 178, **84** | 179, 1.4 |

| Step | Late requests with a burst of 4 GiB and 18 GiB to heal |
|---|---|
| Start rate | 2,384 |
| The integrator alone | 429 |
| With the limit on running jobs, and the floor above a share of 20% | 278 |
| The floor above 5%, a budget of 0.4% instead of 0.5%, and the bound of 12 s | 185 |

The first overload makes 30 to 110 requests late. That is over 1% of a rebuild that ends soon after it, so a faster start cannot be safer in every case.

## Real rebuilds

`kavrel-bench heal --scenario single-replica --dir /dev/shm --no-refill --settle 1s --baseline 5s`, in alternation on an otherwise idle machine with 32 cores.
Each run included a CPU profile of 2 s, and had 170 s in all, of which about 33 precede the wipe.

| Build | Healed, s | PUT p99 ratio |
|---|---|---|
| Controller | timeout, 64.6, timeout | 1.24 |
| With four background writers and the resumed search | timeout, 116.8, timeout | 1.07 |

The two rebuilds that ended read every key back without an error. The timeout cut off the final verification of the second, and the other runs left no figures.
In both, the rate reached 1,300 to 1,500 MiB/s within three seconds of the transfer's start. It then fell for about ten seconds, and stayed at 200 to 400 MiB/s.
PUT p99 was then 3.2 to 5.0 ms, against 3.1 and 3.9 without repair. So the controller reacted to something that hardly delayed clients.

The late shares were not recorded, so the cause is not established. These are the candidates:

- The natural tails add up. The maximum over several nodes and three operations is close to their sum, and the budget does not subtract the share that is late without repair.
  [In the model](bug-usual-tails-of-sources-add-up.md), 16 sources with lognormal latency (sigma 0.75) that repair does not affect hold a rebuild at the floor: 200 s instead of 22.
- A part is not the whole. A body write can exceed its own limit while the PUT stays far below its bound, above all on the receiver, which no quorum needs.
- A wiped node has only a few samples without repair, so its p99 is too low.

**Wrong guess:** that the model sufficed to accept the change. Its clients have no tail of their own. The next attempt should export the late share of each operation as a metric,
give the model a natural tail, and keep one budget for each node, relative to its share without repair.

## The other two changes

| Change | Result |
|---|---|
| `IsMissingSetEmpty` resumes at the last missing body | It took 5% and 10% of the receiver's CPU time in two of three profiles before. In none of three after was it among the 22 highest functions. Its effect on the heal time is not known. |
| Four background writers on a disk that syncs within 0.5 ms | No gain shown, because the controller set the rate. Peak memory was 1,383 MiB instead of 1,045, in one run each. |
