# Failover and the fixed costs of a rebuild

**Problem.** The first second after a wipe had a p99 of 70 to 230 ms against 20 to 35 before it, and the estimate in `status` was off by up to 100%.

**Method.** Six four-core machines without caps, 48 shards, 32,000 to 39,000 lost bodies of 64 KiB, 400 PUT/s and 200 GET/s. A temporary
patch logged elections, retries, snapshots and slow calls in every run. One second's p99 is about its second slowest request, so it is noisy.

## Timeline

| From the kill, ms | At first, one run | At the end |
|---|---|---|
| Connections break | 42 to 46, when the process has exited | 6 to 101, one peer after another; six runs |
| New leaders | 55 to 72 | from 15; the last at 75 to 104 |
| Targets are planned | 184 | 158 to 299; five runs, as below |
| Last snapshot is scanned | 336 | 440 to 459; 525 with 12,500 objects per shard |
| From the last repair pass to `wait-healed` | 58 | 51 to 120 |

The fixed cost is about 0.55 s and did not fall. Other packages changed in between, so the columns are no comparison.

## Changes

| Change | Gain |
|---|---|
| A follower campaigns at once after a broken connection, or grants the pre-vote that it had ignored | 6 to 37 ms of timers; a test counts one term and no timer |
| A replica holds route requests during an election | no backoff between the election and the retry; not measured alone |
| A gateway follows a refusal that names the leader, and takes a gone leader's successor from the map | one round trip for each gateway and shard, counted in a test |
| A surviving voter becomes the preferred leader | no second change of leader during the rebuild |
| A new leader keeps followers' ReadIndex requests, and a new replica sends none before its snapshot | reports had waited for the retry after 400 ms |
| Among equal targets, idle nodes come before sources | in a plan for 90 nodes, 24 distinct receivers and no source among them |

**On six machines the gain of the first five is not visible.** Alternating runs of one commit:

| Build | PUT p99 in the first second, ms | p99 ratio of the rebuild |
|---|---|---|
| Without them | 47, 41, 42 | 1.40, 1.64, 1.31 |
| With them | 64, 69, 47 | 2.65, 1.85, 1.49 |
| With them and smaller snapshot pages | 53, 43, 42 | 1.56, 1.21, 1.28 |

In eight of these nine runs, at most two calls took over 20 ms before the plan. Most slow ones coincide with the 24 snapshots. The changes stay for their
counted round trips: with 90 gateways, almost every request of a short rebuild is its gateway's first since the failover. That was not measured.

The final build had p99 ratios of 1.80, 1.89 and 1.91, and 1.07 in one refill. At 1,500 PUT/s it had **2.70**, with 134 ms in the first second.
With eight shards, where a node receives at most one snapshot as in a large cluster, it had 1.26, and 17 ms in the first second against 16 before.

## Wrong guesses and faults

- **Pages of 256 KiB divided among a sender's snapshots** left some installs until 0.8 to 1 s, and were dropped. Their acknowledgements probably waited
  behind bodies on the repair connection. Any snapshot of several pages is exposed to that if its sender fetches from its receiver.
- **A tie window of 100 ms instead of 25** made a paused leader cost 660 ms instead of 420: the first pre-vote was ignored, and the second lost the tie.
  Now every path that starts an election first grants an ignored pre-vote.
- **Transferring leadership as soon as the map named a survivor** stalled learners in half of the simulated rebuilds. It now waits for the new voters.
- **A new control leader started the refill at once,** because only leaders tracked the end of a rebuild. Now every node does.

## A cluster that is never healed

A node that was paused counts as slow for 20 s, and uploads skip it. A report asked for the skipped copies through a queue of 64, which overflowed, and gave up
before their grace period ended. It now ends that period. After a pause of 68 s at 2,000 PUT/s, the backlog was gone at 4 s and `wait-healed` returned at
21.7 s; now it returns at 3.7 s. The p99 ratio rose from 1.18 to 1.89, since idle seconds no longer dilute it. One run each. Whether this is what
[90 machines](rebuild-on-90-machines.md) met is unknown; reports now record the reason.

## Three nodes on one machine

- **`bad-source`** had ratios of 15, 88 and 334. Its paused source leads half the shards, and is found slow after about 400 ms. That exceeds 1% of any
  rebuild under 20 s. In the third run the disk also stalled all log syncs for 2 s.
- **`overflow`** had 5, 16 and 38. While leaders send the resumed node its log, their groups' goroutines stall for up to 600 ms, and continue
  simultaneously, the idle control group too. That suggests the garbage collector or a lock in Pebble; it was not isolated. On separate machines the slowest PUT took 77 ms.

## The estimate

Slow receivers speed up when the others finish. Formulas were compared on 38 recorded statuses of nine rebuilds, and on 43 of four with the earlier pacing:

| Formula | Median error, % | Within 25% | Median with the earlier pacing, % |
|---|---|---|---|
| Slowest node at its own rate | 80 | 24% | 33 |
| Total backlog over total rate | 36 | 34% | 54 |
| **Their geometric mean** (chosen, if the slowest node is throttled) | 24 | 55% | 33 |
| Their harmonic mean | 22 | 63% | 38 |
| No node below the mean rate | 22 | 58% | 38 |

The last two hide a node that stays slow. In five new runs the chosen one had median errors of 24, 52, 32, 82 and 16%, and up to 114%. **The goal of 25% is missed:**
a receiver's rate changes up to fourfold within one rebuild.
