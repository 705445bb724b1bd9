# Slow and silent nodes

**Problem.** With one of six links slowed, f128536's p99 rose from 69 ms to 4 s and stayed there: the node kept its leaderships,
because its heartbeats still arrived. A paused leader cost 1.7 to 2.2 s. A gateway that reached only a shard's followers
answered 503. The figures of the present design are in docs/performance.md.

## Options

Only the last was built. The others were rejected on paper.

| Design | Against it |
|---|---|
| Heartbeats every 100 ms | Heartbeats every 500 ms already took most of an idle node's 4.4% of a core. It finds no slow node, and under overload every timeout fires. |
| Latency statistics of each peer, from requests | At 1,000 nodes a gateway has one sample of a node per minute. |
| A verdict in the cluster map | It needs a control commit and a distribution within 0.7 s, and the slow node may lead that group. |
| The slow leader hands over | A paused one cannot, and on a slow link the transfer waits in the same queue. It remains for shards without requests. |
| **Probes on demand, beside reference nodes; followers elect** | Five small calls per 50 ms and node while requests are late. |

Pre-votes already require both followers to agree, so one wrong observer moves nothing. The same path serves a slow and a
silent leader.

## What each part gained

| Part | Without it | With it |
|---|---|---|
| Examination and election by the followers | pause: 1.7-2.2 s | 0.45 s simulated, 0.49-0.57 s on machines |
| A route refresh before a relayed call | 52 ms on a gateway that still had the old leader, simulated | under twice the 8 ms of the baseline |
| A report waits for an election that interrupts its ReadIndex | `status` said UNAVAILABLE while no request failed | HEALING |
| A hedge delay that grows while hedges lose | 13% of the reads were hedged on a saturated gateway | under 3% in a model of it |

## Wrong guesses

- **Concurrent references were expected to cancel overload.** Under 1,024 closed-loop clients, one node had round trips of
  65 to 101 ms for a second while the others had 4 to 6: the clients' requests collect on whichever node is behind, and the
  rest look idle. Three peers found it slow, once in three minutes. The limit now also follows the references' recent peaks,
  with a half-life of 10 s and up to 300 ms. The price is that after a busy period a delay below that is found later.
- **The median was expected to keep a slow observer from blaming others.** On the capped link one connection stalled for 609 ms
  against a median of 105, presumably after lost packets. A node that is slow itself, with long round trips, now judges nobody.
- **Verdicts of single observers were expected to be harmless.** Under overload one connection sometimes stalls for 350 ms. Two
  nodes saw that of one peer ten seconds apart, and a verdict lasts 20 s, so they could have replaced it as a leader. A follower now
  needs a late latest probe too. That change is covered by simulated tests only; the figures in the manual precede it.
- **Repeating ReadIndex as soon as the leader changed** gave AT RISK in one of two simulated runs. The likely cause is that a new
  leader drops the request until it has committed in its term. A pause of 100 ms ended that.

## Open

`tail-latency.md` continues this entry.

- The references are four nodes. If half of them are slow, an observer reaches no verdict.
- A minority of nodes in a distant region counts as slow for good.
- Such a single verdict still appears in `status` as a slow link for 20 s.
- Rechecks came exactly one second apart, which is a multiple of a CPU quota's period. In one run, all 20 of one observer fell between
  the pauses, and it used the slow node again. The interval now varies by a tenth.
- The relay was measured only on the simulated clock.
- Calls to the control leader are not relayed.
