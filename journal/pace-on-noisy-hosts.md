# The pacer on noisy hosts

## Problem

[On 90 machines](where-the-time-goes.md) at 15,000 PUT/s, 40 of 43 sources lowered their rate, many to 8 to 15 MB/s, while the clients' p99 ratio was 1.09. The recorded metrics show how:

- Of 233 decreases, 221 were for body writes, 11 for commits and 1 for reads. A PUT took 19 ms at p50 and 205 ms at p99, but a write was late at 1.5 times its own usual latency plus 0.5 or 1.5 ms.
- Most came while the node sent only 10 to 60 MB/s. After three within 30 s, the rate stayed at 85% of that and doubled every 30 s.

So three things were wrong: what counts as late, how often lateness occurs anyway, and one cause that the rebuild itself brings.

## Changes

The figures are from the package's model, in simulated time.

| Change | Case | Without | With |
|---|---|---|---|
| **Noise, [since removed](#noise-that-has-ended):** overloads up to twice the frequency of violations without background work leave no memory | a host that stops for half of the time (lognormal stops, sigma 1.5), 60 s of transfer; median and worst of 40 seeds | 200 s, 260 s | 64 s, 104 s |
| | the same with sigma 1 | 156 s, 297 s | 62 s, 189 s |
| | sigma 1.5, 4 s of transfer after a minute of trickling backfill; median, 90%, worst | 4.4, 15.5, 34 s | 4.2, 5.1, 5.6 s |
| | sigma 1 and a disk that really is limited to 200 MiB/s, which needs 66 s; five seeds | 158 to 256 s, p99 ratios up to 1.5 | 75 to 180 s, up to 1.5 |
| **Reference:** a write or commit may grow by a share of the commits that the node's gateway waits for | 10 s of transfer beside stalls of 50 ms each second, in which operations take 24 ms instead of 3; the reference has a p50 of 10 ms and a p99 of 100 ms | 26 s | 10 s |
| **Commits of a shard with a lost voter are not judged** | simulated cluster, one survivor 300 ms away: rate of the other source | 256 bodies/s, the pacer's minimum | 380 to 440, of the link's 512 |

- **An excused overload still lowered the rate at once.** A real limit was expected to recur as soon as the rate had returned, and so to use up the allowance of four. That guess was wrong.
- **The reference is a lower bound on a PUT's latency** that depends neither on the client's link nor on the size. It is the median of eight windows, because the second of a failure can spoil two.
  On quiet machines it is about the node's own commit latency, and changes little. The p50 rule also allows for one stall of twice its p99: at 500 writes a second, any stall of 80 ms had been a violation of p50.
- **A lost voter** makes each commit wait for the slower survivor until the joint configuration has ended. The leader took that for harm, and it is one of only two sources.

## Noise that has ended

Commit b9ca54fff has the first rule, and 2e3ff05b8 the best variant. The count of violations changed only without background work, and took minutes to decay. So earlier noise excused real overloads for a whole transfer:
each excused one returned to the harmful rate, and they recurred no faster than the allowance refilled. The variants set the allowance to zero once eight windows without work had no violation.

The table has p99 over its idle value on the disk of 200 MiB/s, after a minute of noise with sigma 1.5. The last column is a transfer of 60 s beside continuing noise with sigma 1, as the median and worst of 20 seeds.

| Variant | Noise ended 12 s before 70 s of work | Noise ended 0 or 3 s before 280 s of work: runs above 2 | Continuing noise |
|---|---|---|---|
| **No excuses** | 2.0 to 2.3; without any noise, 1.9 to 2.2 | 2 of 16 | 160 s, 297 s |
| The first rule | 3.8 | 6 of 6 | 62 s, 136 s |
| Zero after eight timely windows | 2.0 to 2.3 | 15 of 16 | 64 s, 158 s |
| That, and no excuse after three counted overloads | 2.0 to 2.3 | 13 of 16 | 95 s, 150 s |
| That, and the count decays during work | 2.0 to 2.3 | 6 of 6 | 104 s, 179 s |
| That, and no excuse once the median p99 of the usual windows has halved | not run | 11 of 16 | 64 s, 169 s |

Frequency cannot tell a real limit from noise, and only a pause of the work could. So the rule was removed, which keeps P4 and gives up the speed on starved hosts.
`TestNoiseBeforeTheWorkDoesNotHideTheLimitOfTheDevice` fails with each of those commits.

## Rejected

| Option | Why |
|---|---|
| The usual p99 from a minute of history | One stall or a preload would lift the limit for a whole rebuild, which has no quiet windows. Not built. |
| Count one stall as one late sample | By estimate it gives only a third of the false overloads, and delays every true one. Not built. |
| Forget overloads after 2 s without one | A disk whose write-back stalls clients every 3 s would never be slowed. Not built. |
| Read the withheld time from the kernel | A source with 2% withheld was throttled too. |
| Always allow the p50 rule a stall of 250 ms | Built. On the modelled burst disks, p99 rose from 6.5 to 11.2 ms to 7.0 to 11.4 ms, against a bound of 12.3. |

## Open

- The shares of the reference come from arithmetic. The recordings have no distribution of write latency, so only separate machines can show how many decreases remain.
- Noise that exceeds the reference's allowance is still taken for harm. The two runs above 2 without excuses kept a usual p99 of 0.6 and 3.4 s from the noise, as [after a burst](../docs/known-issues.md).
- In the model, a disk of only 40 MiB/s with a burst of 40 MiB, of which clients take 12.5, breaks the bound with and without these changes: p99 goes from 6 to about 100 ms, and in one of five seeds p50 from 3 to 139 ms.

## The reference and the lost voter's exemption are removed too

Both bought speed with P4, which is stated for the shards that rebuild. Commit b9ca54ff has them.

- **The reference.** In the model, a node with a limited disk and a usual p99 of 6.2 ms reached 22 ms once its gateway saw 100 ms on other leaders. Without a gateway it stays within the bound.
- **The exemption.** A lost voter that cannot be replaced, as in a lost zone, left its shard's commits unprotected for as long as that lasted.

[On 90 machines](where-the-time-goes.md#after-the-changes) they had cut the throttled sources at 15,000 PUT/s from 40 of 43 to 6 of 50, and no ratio there exceeded 1.73. So the pacer's reaction to noise is open again.
A sound reference would be kept for each shard: the latency of the commits that a body write belongs to. That is not built.
