# Running at full size

**Problem.** No code had run on more than six nodes. The figures are in docs/scale.md; this is what broke on the way.

## Ninety processes on one machine

Init took 5 s and `status` 0.4 s. Under a small load we added six nodes, previewed, canceled and repeated a drain, killed
the draining node and a seed, removed the node, and wiped two more. All 40,000 keys read back, `verify` found 150,000 good
copies, and the nodes ended with 22 or 23 replicas and 7 or 8 leaders. Copy counts were not sampled during the moves.

After the wipes `wait-healed` timed out at 60 s, with 3 to 18 shards incomplete in each round and no backlog. The machine's
load was three times its cores. A later build did not show it, locally with 14 nodes or on separate machines. The symptom
is that of [a slow replica under load](bug-completeness-never-holds-under-load.md).

## Wrong guesses

- **A power loss seemed to raise p99 to 2.3 s.** The logs named one silent node, and it was not the one that had lost
  power but the next in the endpoint list. The generator sent a dead endpoint's whole share to its neighbor. With the
  share spread (and a newer server build), p99 was 235 ms against 219 ms before the fault.
- **Two cores per node were expected to give 17,000 writes/s, and four about twice that.** Four gave 21,100. Kavrel used
  1.3 of them; the tunnel and the host took the rest, so no change in Kavrel could have reached 30,000 there.
- **Twelve nodes per machine were expected to be a cheap stand-in for 1,000 machines.** They are for init and status, not
  for load: idle, they took a quarter to a third of a machine.

## 1,008 nodes

| Fault | Cause | Change | Effect |
|---|---|---|---|
| Seeds had 940-984 MiB after init, which took 21 s | each seed encoded the whole map for each held offer | a seed names the node's parent in the distribution tree | 192-268 MiB, 12 s |
| The first listing never ended, and peers were declared silent 10,000 times | a cold gateway made 1,008 TLS handshakes at once, starved, and then refreshed every shard's route | 128 nodes at a time | not measured: the generator now checks its bucket with HEAD |
| A third of a loaded node's CPU was TLS handshakes | at 15 writes/s per gateway and 8,000 shards, nearly every write meets a stale route and closed connections | ask only the leader for a stale route: four connections instead of six | not measured alone |

On 988 one-core machines the same overload appeared twice more. `status` on a node without connections made all its
handshakes at once, and 0 to 7 nodes answered within the shared timeout. It now asks 128 at a time, each with its own
timeout; only a unit test covers that. And the seeds were reported silent while 988 nodes dialled them, so init waited
about 35 s for its nodes. The transport has since bounded and halved the work of handshakes (journal/transport.md),
which was not measured at that size.

The load run on those machines gave no result (see docs/scale.md). Its build also kept up to 2,400 idle connections
instead of 512, to save handshakes. With nothing measured, that change was dropped.

## The required scan

Scans of 50 million references beside 500 PUT/s on four cores:

| Variant | Scan, s | PUT p99 over the baseline |
|---|---|---|
| Two at a time, unpaced | 27-34 | 3.8, 3.2, 1.6, 2.5, 2.9 |
| **Two, pausing as long as each page took while there is client load** | 43, 77 | 2.1, 2.0 |
| One, pausing | 96, 100 | 1.4, 2.3 |

The third is no clear gain, and leaves little of the two minutes.

## Open

- **Retries went on for 13 s after a slow link was restored.** The in-memory network does not reproduce it. One gateway
  of six nodes took 200 PUT/s of 160 KiB while it sent at 100 Mbit/s with 100 ms of delay for 15 s. Most PUTs failed and the
  others took up to 9.7 s, but from one second after the restoration none failed or took over 8 ms. That network loses no
  packets, and the client's link was not slowed. The guess is TCP's retransmission backoff on client connections, followed
  by the generator's 10 s timeout. Four real processes support it: with their loopback limited to 50 Mbit/s for 15 s under 80 PUT/s, 240 sockets were in
  backoff at the restoration and none 6 s later. Retries went on for 3 s, and no request failed. That run added no delay.
- **A receiver does not see its own link.** Its latency monitor times disk writes and commits, and its verdict is averaged
  with those of all its sources. Ten nodes refilled at about 250 MiB/s each while they served as gateways, and the
  cluster's p99 rose 2.3 times. That the link is the cause is inferred. Timing the gateway's requests, and taking the
  larger of the receiver's and the sources' slowdown, is the next thing to try.
- **One replica with two sources fetched only 80 MiB/s** of a 181 MiB/s link, with PUT p50 at 1.1 times its baseline.
  Twenty-four replicas reached 250 MiB/s. Suspects are the 16 small fetches in flight
  per replica and the single repair connection per source.
- **An idle node takes 4.4% of a core** on these machines, at 90 nodes as at 1,008. A profile shows mostly thread wake-ups
  and socket calls for the 128 heartbeats and answers that it sends or receives each second. Reaching 2% needs idle groups
  to stop their heartbeats, and so another failure detector for them.
- **The backlog pace collapses when a burst begins.** The last 3% of the 300,000 bodies took 13 s of the 29.

## Runs of builds before f128536

The hardware and the method are those of `docs/scale.md`.

### Summary

| Goal | Result | |
|---|---|---|
| 90 nodes take 6,000 writes/s without error, p99 under 100 ms | p99 83-90 ms | met |
| and 15,000/s for 30 s | no error, but p99 191-228 ms | latency missed |
| Ceiling of 30,000/s | 21,100/s | missed |
| Throughput per node at least 85% of nine nodes' | 81% | missed |
| 300,000 lost bodies healed in 60 s, through a burst | 29 s | met |
| Latency within 2x meanwhile | p50 1.7x; p99 under 2x, except in the first two seconds; 2.3x during the refill | partly missed |
| No loss and no wrong answer under faults at the burst rate | none | met |
| One slow node moves p50 by under 10% | no rise | met |
| Ten minutes of churn, healed two minutes later | healed within 16 s | met |
| 1,000 nodes serve within 60 s of init | 12 s with 12 nodes per machine; 69 s on 988 one-core machines | second missed |
| They take 15,000 writes/s | only with 16 KiB bodies, 84 gateways and a p99 of seconds | missed |
| They heal the loss of a machine | 45 s | met |
| `status` answers in 2 s; idle traffic does not grow | 0.8-1.2 s on four cores; 7 kB/s at 90 nodes and at 1,008 | met |
| An idle node needs under 150 MiB and 2% of a core | 52 MiB, but 4.4% | CPU missed |
| 50 million references: start in 5 s, scan in 2 min, snapshot in 30 s | 0.2 s, 43-77 s, 6-9 s | met |
| Commit latency within 2x during those | p50 up to 1.5x, p99 1.6-2.3x | p99 missed |
| List 500 objects: p99 under 250 ms, or 20 ms with a prefix depth | 87 ms; 53 ms | second missed |
| Reads of one object scale with gateways | 2,180/s on 1, 26,100/s on 9, 87,100/s on 90 | met |
| One receiver takes 85% of what clients leave of its link | 85%, 87% and 76% | missed once |

### Rebuild of 300,000 bodies

Ten nodes of one zone were wiped together, at 6,000 writes per second. They held 297,529 bodies (45 GiB) of 240 shards.
The rebuild was spread over the cluster and peaked at 29,000 bodies per second (4.4 GiB/s). No node uploaded more than
168 MiB in a second, against a cap of 400. No request failed; 207 that went to the wiped nodes were retried.

| Seconds after the wipe | Phase | PUT p50, p99 ms | GET p50, p99 ms | CPU |
|---|---|---|---|---|
| before | steady | 29, 83 | 18, 63 | 49% |
| 0-15 | failover and 97% of the rebuild | 48, 553 | 28, 137 | 64% |
| each second of 2-15 | the same without the failover | 35-58, 103-158 | | |
| 15-29 | the rest of the rebuild, at 15,000/s | 71, 268 | 47, 215 | 73% |
| 29-45 | healed, at 15,000/s | 65, 228 | 40, 171 | 72% |
| each second of 60-70 | planned moves refill the ten nodes | 32-35, 173-201 | | |

Latencies cover all shards, not only the third that rebuilds, so the ratio on those may be higher.

### Faults at 15,000 writes per second

No request failed after its retries. A [`history`](../docs/benchmarks.md#history-and-check) through all nodes was linearizable
in each run. The stall is the longest time in which no PUT completed anywhere.

| Fault | PUT p50 before, during | p99 | p99.9 | Slowest PUT | Stall |
|---|---|---|---|---|---|
| Power loss on one node, back after 10 s | 46, 43 ms | 235 ms | 0.9 s | 10 s | 27 ms |
| One disk at 50 IOPS and 5 MiB/s for 15 s | 65, 62 ms | 357 ms | 1.2 s | 2.5 s | 19 ms |
| One link at 100 Mbit/s and 100 ms for 15 s | 68, 61 ms | 6.5 s | 18 s | 23 s | 27 ms |
| A zone of 15 nodes cut off for 15 s | 71, 61 ms | 1.2 s | 2.1 s | 3.7 s | 21 ms |

The last three were one run, whose generators avoided the zone that was cut, as a load balancer would. They did keep
sending one request in 75 to the node with the slow link, which is about the share of slow requests. Retries went on for
13 s after the link was restored, into the next fault. The zone's backlog of 100,000 bodies healed 12 s after it
returned, with p50 at 1.4 times and p99 at 1.5 times their earlier values.

### Churn

For ten minutes at 6,000 writes per second of 16 to 64 KiB, every 20 s a node was restarted, wiped, or lost and replaced
under a new name (`replace-after` was 10 s). No request failed, PUT p50 and p99 were 15 and 42 ms, and all 3.75 million
objects were read back. The backlog returned to zero in every minute. `wait-healed` succeeded immediately when it was first
run, 16 s after the last fault.

### Twelve nodes per machine

1,008 nodes with `--memory 1GiB` shared 84 machines, so each had a third of a core. Init took 12 s and `status` 0.8 to 1.2 s.

| An idle node, median and maximum | 90 nodes | 1,008 nodes |
|---|---|---|
| Resident memory, MiB | 43, 55 | 52, 268 (seeds and control voters, just after init) |
| Share of a core, % | 4.2, 9.3 | 4.4, 6.5 |
| Sent to peers, kB/s | 7.7, 10.2 | 7.2, 8.8 |

| Offered | Gateways | Completed in time | PUT p50, p99 | CPU |
|---|---|---|---|---|
| 15,000/s of 16 KiB | 84 | all | 185 ms, 10 s | 86% |
| 15,000/s of 64-256 KiB | 84 | 78%; 11,200/s | 8.7 s, 21 s | 92% |
| 15,000/s of 16 KiB | 1,008 | 55%; 7,200/s | 12 s, 27 s | 96% |
| 6,000/s of 64-256 KiB and 3,000 GET/s; one machine wiped | 84 | all | 284 ms, 12 s | 87% |

The machines were saturated, and no request failed after its retries. The wiped machine's 24,056 bodies healed in 45 s, and
that run's writes were read back. These runs predate the [prediction of routes](../docs/architecture.md#routes-and-connections).

### Separate machines

988 machines with one core each. Init took 69 s, of which more than half passed before the seeds had heard from every node.
One idle node that was sampled used 60 MiB and 2.6% of its core. `status` took 1.5 to 2 s on a node that had connections
to the others. On one that had none it took 6 to 9 s and wrongly reported nearly all nodes as silent. It now asks 128 nodes
at a time, which has not been measured at this size.

At 15,000 writes per second of 64 to 256 KiB through all nodes, the generators had not finished 50 s after the end of a
70 s run, and the test network reported broken links on 32 machines. There is no figure for load or healing at this size,
and it is not known whether Kavrel or that network failed first.
