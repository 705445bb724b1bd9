# Rebuild targets that answer late

**Question.** Does one of 90 nodes heal 300,000 bodies in 8 s with the [present pacing](pace.md)? **No:** neither of two rebuilds was reported as healed within 40 s, although about half of the receivers finished in 8 s.

## The run

Commit a89abda on 90 four-core virtual machines, with 720 shards, 9 million objects of 64 KiB, `--reserve 256MiB` and `pause-rebalance`. Fifteen generators sent 6,000 PUT/s and 3,000 Zipf GET/s with
`--least-busy`. Control runs and wipes alternated. No answer was wrong. The ratios are for the 24 shards of the wiped node, over all 40 s, which dilutes them.

| Run | Bodies | PUT p99 before, ms | PUT, GET p99 ratio | Slowest 5 s | Placements not settled, at seconds after the wipe |
|---|---|---|---|---|---|
| control | | 199 | 0.70, 0.88 | 0.84, 1.00 | |
| wipe | 309,000 | 133 | 2.05, 4.77 | 23, 14 | 8 at 8, 2 at 15, 1 from 17 on |
| control | | 164 | 1.03, 1.03 | 1.18, 1.12 | |
| wipe | 325,000 | 142 | 1.20, 1.43 | 1.56, 1.85 | 14 at 8, 4 at 14, 2 from 21 on |

The volumes were nearly full, and 42 PUTs got 507 at the end of the second wipe. So there was no third wipe, and none at 15,000 PUT/s.

## What set the time

The host withheld 1 to 66% of the machines' processor time: under 10% on a third of them, and 40% or more on 14. That share predicted a receiver's rate.

| Withheld | Examples, time for one shard of 13,000 bodies |
|---|---|
| 3 to 14% | 3 to 4 s |
| 42 to 58% | 10 to 45 MB/s, so from 17 s to over a minute. Since the start, their pacers had lowered the rate up to 247 times, almost always for late body writes. |

1. **The planner did not know.** It had no rates, chose 24 of 89 nodes by their load in replicas, and so took several starved ones while over 60 others stayed idle.
2. **A change of target hit starved nodes again.** Of the four changes in the second wipe, two went to such nodes, and a shard changes its target only once.
3. **One node was unusable throughout:** a round trip took 178 ms against 2.7, and it often did not answer at all. `status` named it. Its 24 shards were rarely healed, even without a wipe, and `wait-healed` rightly did not end.
   The latency of the first wipe fits a shard whose majority needed that node, but that was not traced.

The slow nodes' round trips were 18 to 30 ms against 2.1 to 2.6 when the load had ended, so a probe tells them apart.

## Options

| Option | Verdict |
|---|---|
| Probe every node when a rebuild is planned, and prefer those that answer in time | Built. It needs no new format, and ends at twice the median: about 15 ms on those machines. |
| Use the peers' verdicts of slowness | They come only with a round of reports, exist only while requests are late, and named 3 of the 14. |
| Keep the rates of earlier rebuilds | The withheld share of one machine went from 3 to 42% between the two wipes, and of another from 31 to 3%. |
| A second change of target | Costs bytes when the sources are slow, and would choose as blindly as the first. |
| Let the pacer ignore latency on a starved node | That trades P4 for speed. |
| More shards | A slow receiver then holds a smaller share. It is the remedy for nodes that become slow only under repair. |

Lateness only breaks ties: an idle late node still precedes a second shard on a timely one, so small clusters use every node as before. A late node never takes over a running rebuild.

In the simulation, with 7 of 18 nodes behind a delay of 5 ms, a late node was among the six targets in 10 of 10 runs before, and in none of 30 after. **The gain on separate machines is not measured yet.**
