# Costs that grew with the cluster

**Problem.** With 1,008 gateways and 8,000 shards, a gateway met each shard every nine minutes and each leader every 67 s.
Routes expired and connections closed after one minute. The simulation shows a write of 11.6 round trips and 4.2 handshakes,
where four round trips suffice. The counts are in docs/scale.md.

## Epochs

These were compared by reasoning.

| Option | Why not |
|---|---|
| The epoch is the minute of the wall clock | Retention and the expiry of uploads count epochs, so the jump at an upgrade or after an outage would end them |
| A second, clock-based label for uploads | A new state format, and one wrong majority of clocks leaves a shard ahead for good |
| Leaders publish epochs in the map | 8,000 updates a minute to 1,000 nodes |
| Gateways fetch all routes in the background | Idle traffic grows with the cluster |
| **Predict from this shard or others, and let the replica check** | Chosen. Apply is unchanged, so I5, I8 and I10 need no new argument |

A replica refuses a predicted epoch before it stores the body. Otherwise an orphan of a far future epoch would stay until then.
The map has no replica IDs, so each receipt of a predicted copy brings the route. A command without a body is proposed with the
prediction. If that is wrong and its first proposal also has an unknown outcome, the client gets a 503 and retries.

Dialling the leader during the copies hides one handshake. With it, prediction took a write on new connections from 10.5 round
trips to 7.0 at 90 nodes. Keeping the connections took it to 4.1.

## Connections

One end of an idle connection takes 15 kB, half of it stack, and 31 kB after a body has arrived inside TLS. The monitor's visit
of each connection and peer four times a second cost 330 and 230 ns in the simulation, which would be 0.6% of a core at 1,000 nodes. It now
visits idle connections every 5 s. Opening all connections in advance was not tried.

Every gateway probed a suspected node 2.5 times a second for a minute. A wiped node's successor answers each probe with a handshake,
which would have been 2,500 a second. Probes now back off while no caller asks, and stop for a node that is gone.

## Overload fed itself

A late call asked its shard's three members for their routes every 100 ms, and started probes. In a small cluster the calls of a shard
share those checks; in a large one each call has its own shard. With 100 ms of delay on every link, a node sent 70 frames per write.
The checks now follow the gateway's mean latency, up to 1.5 s, which gives 36, of which 12 are the write.

On 1,000 saturated processes this completed 574 writes/s against 478, in one run each. Reads did not gain: their p99 was 11 s against
6 s, with 52 retries against none.

## Cold start of 90 nodes

Ninety processes of f128536 on one machine had failed a tenth of their PUTs for two minutes. **These runs did not reproduce the failures;**
[cold-start](cold-start.md) has their cause.
88 nodes on four eight-core machines, given 4,500 PUT/s of 3 KiB and 3,000 GET/s, showed two causes of a temporary overload:

- **The scrub** begins on every node one minute after its start. It charged a body 32 KiB, so 90 nodes made up to 27,000 reads a second
  beside 18,000 copies. PUT p50 rose from 50 to 130 ms on f128536. An intermediate build fell below the offered rate and reached
  3.9 s. Under client load a body is now charged 256 KiB: reads fell from 18-27 to 3.4-3.9 MB/s per machine, and p50 went from
  58 to 75-111 ms. No run had the scrub off.
- **The first seconds** make about 10,000 handshakes while the heaps grow. f128536 had a p50 of 240 ms in the first 5 s. This
  build had 1,000 ms and a backlog for up to 10 s; with the checks above spaced out, 440 ms and 5 s. That is still worse, for an unknown reason.

## Idle

88 nodes with 24 replicas each, on four eight-core virtual machines. Ranges are over the machines.

| Build | Node's share of a core | Whole machine busy |
|---|---|---|
| f128536 | 2.3-3.0% | 11-15% |
| With clock samples, space checks and the other additions | 3.6-5.1% | |
| **Aligned timers, and a ping every 5 s beside heartbeats** | 2.1-2.9% | 7-8% |
| The same with `GOMAXPROCS=1` | 1.6-2.0% | 4-7% |

The goal of 1.5% is missed. A node sends about 100 frames a second: 64 for Raft and 32 for clocks. The scheduler takes 35% of the
profile, and socket calls about 16%. One processor would delay the first burst of requests, and rarer heartbeats or clock samples
would lengthen documented bounds, so none of these was adopted.

## Wrong guesses

- The simulation of 1,000 nodes made no progress at first. Each dial in the test network woke every listener and dialer.
- An init of 1,000 processes never ended. Some had joined the previous cluster, whose seeds ran for another second.
