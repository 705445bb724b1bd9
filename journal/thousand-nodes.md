# A rebuild among 1,000 nodes

**Question.** With 1,000 nodes and 8,000 shards under load, does a wiped machine heal in 15 s and a zone in 60 s, within P4? If not, where does the time go?
The [last such run](scale-runs.md#1000-nodes-and-8000-shards) never healed under load, and precedes the present pacing, heartbeats and reports.
One machine has neither the cores nor the memory for 1,000 servers. The run uses the same 200 machines with five nodes each, so that the two compare.

## The run

Commit 4fd4bd50, with ten zones, `pause-rebalance`, and 1.7 million objects of 56 KiB at first. Fifteen generators sent 15,000 PUT/s and 3,000 GET/s to the gateways of 179 machines.
One node of each machine was [sampled](where-the-time-goes.md#method). `cluster init` returned after 108 s, beside the preload of fourteen generators.

Before the faults the machines were 47% busy, their hosts withheld 14% (34 to 64% on the worst tenth), and PUT p99 was already 0.6 to 1 s. The five servers of a machine used about 30% of its cores; the rest includes the tunnels and the sampling.

| Wiped | One machine | One zone |
|---|---|---|
| Nodes, shards, bodies | 5, 120, 28,000 | 100, 2,407, 804,000 |
| Limit, from the links of the receivers at 310 MB/s | 0.05 s | 0.8 s |
| The wiped nodes run again | 1.3 s | not recorded |
| New placements committed | 6.3 and 7.0 s | 5.4 and 7.6 s |
| Shards rebuilt: half, 90%, last | 9, 11, **16 s** | 13, 17 s; 99% at 35 s; **25 shards only after the load**, which lasted 108 s |
| Goal | 15 s | 60 s |
| Receiving machines up to 90%: busy, withheld, idle | 62, 8, 31% | 66, 13, 21% |
| Their links, of 331 MB/s; their disks, time with a request | 13, 25% | 16, 35% |
| PUT p50 and p99 ratio, from one generator | 0.96, 1.03 | 1.05, **6.6** |
| Failed requests; wrong answers | 0; 0 | 208; 0 |

- The cluster never counted as healed under load, with or without a wipe: some node always failed to answer in time. It did 4 s after the load.
- The generators' reports were lost to a missing directory in the test script, so they could not be merged. The ratios rest on 355 and 21,000 PUTs.
- A history of 824 and one of 658 operations had no violation. The command still ended with `verdict fail`, because it could not save them in that directory.

## Why

1. **The machine: waiting for the control group.** Two fifths of the time passed before any rebuild was planned. That takes 0.2 s on 90 nodes.
2. **The zone: one saturated machine.** Its host withheld 56%, it was idle for 2%, and its nodes were often silent. About 27 shards are expected to have one voter there and one in the wiped zone,
   which leaves them without a usable majority. That fits the 25 stuck shards, the 503s and the p99, but was not traced shard by shard. No rebuild can commit its membership change without that voter.
