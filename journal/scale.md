# Running at full size

**Problem.** No code had run on more than six nodes. The figures are in docs/scale.md; this is what broke on the way.

## Ninety processes on one machine

Init took 5 s and `status` 0.4 s. Under a small load we added six nodes, previewed, canceled and repeated a drain, killed
the draining node and a seed, removed the node, and wiped two more. All 40,000 keys read back, `verify` found 150,000 good
copies, and the nodes ended with 22 or 23 replicas and 7 or 8 leaders. Copy counts were not sampled during the moves.

After the wipes `wait-healed` timed out at 60 s, with 3 to 18 shards incomplete in each round and no backlog. The machine's
load was three times its cores. A later build did not show it, locally with 14 nodes or on separate machines. The cause
was not found. The guess is gateways with old routes, whose bodies miss a new voter and arrive after the report's wait.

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
  by the generator's 10 s timeout.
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
