# The tail of a rebuild

## Problem

A shard has one receiver and two sources, so a rebuild ends with its slowest machine ([90 machines](where-the-time-goes.md)). The design says that idle sources take over from a slow one, and that a slow receiver loses its remainder.
`TestMeasureRebuildTail` checks that on 18 simulated nodes. The wiped one has four shards of 2,048 bodies, each of which takes 4 s on a link, and 80 PUT/s and GET/s go to them.

```sh
go test ./test/scenarios -run MeasureRebuildTail -tail.bodies 2048 -v
```

## What did not hold

1. **A receiver at a quarter of the rate was never replaced,** because the rule asked for a fourfold gain. One at a tenth was replaced after 12 s: it reports no rate before its first batch, and the rounds of reports were 2 s apart, or 10 s at 1,000 nodes.
2. **A receiver that hardly answers was not replaced at all,** because the rule looked only at nodes with a report.
3. **A replaced receiver went on fetching.** Its role was checked only at the start of a pass. In one run three former targets and the last all fetched the whole shard from the same two sources.
4. **Each page of 512 chunks waited up to 1 s for the slowest peer,** including a replaced receiver. With bodies of 64 KiB, a silent peer so allowed 32 MiB/s.
5. **The good source's pacer fell to its minimum** when the other survivor was slow ([noisy hosts](pace-on-noisy-hosts.md)).

The choice and hedging of sources did hold: a source at a tenth of the rate cost up to 1 s.

## Design

[The manual](../docs/membership.md#slow-targets) has the rules. The control leader measures each target's progress itself, so a silent one has a rate, and so has one that finished within a second.
A mean since the start ignores a dip late in a long rebuild, where a restart would cost most.

## Result

Seconds until all four shards have settled, in three runs each. A starved node stops for 15 ms after 10 ms of running, and an unresponsive one for 300 ms after 20 ms, both on average.

| Fault of one shard | Before | After | Changes of target; fetched over lost bytes, after |
|---|---|---|---|
| none | 4.8 | 4.8 | 0; 1.00 |
| The receiver's link has 40% | 10.8 | 6.4 to 7.2 | 1; 1.16 |
| 25% | 17.0 to 17.4 | 7.0 to 7.8 | 1; 1.10 |
| 10% | 16.2 to 17.8 | 7.4 to 7.8 | 1; 1.03 |
| 10%, and so has its successor's | 53 to 58 | 10.2 to 10.4 | 2; 1.07 |
| The receiver is starved | 15.0 to 15.4 | 6.8 to 7.2 | 1; 1.10 |
| It is unresponsive | 38 to 119 | 7.2 to 8.6 | 1; 1.00 |
| A third of all nodes are starved | 15.4 to 16.6 | 7.6 to 8.2 | 1; 1.14 |
| A source's link has 10% | 5.2 to 5.8 | **6.2 to 6.8** | 0 |
| A source or the leader is starved | 4.8 to 5.8 | 4.8 to 5.8 | 0 |
| A source is unresponsive | 6.8 to 12.4 | **9.0 to 14.2** | 0 |
| A source is 300 ms away | 7.2 to 8.8 | **8.0 to 11.8** | 0 |
| The leader is, from the wipe on | 9.0 to 10.8 | 8.4 to 10.2 | 0 |
| Both sources' links have 20% | 11.8 | **11.8 to 18.8** | up to 1; 1.19 |

- **Slow receivers gain, and slow sources do not.** With a slow source, the last body arrives about as early as before. The spread comes from the steps that need that source: the learner's commit, the snapshot and its own completeness.
  The prediction of late answers has no measured gain by itself here: these shards have four pages. Its test shows 10 ms for a page instead of 500.
- **Two slow sources that answer probes in time cost one useless change.** The replaced target's queued batches are half of such a small shard. With 8,192 bodies it took 14.2 s against 13.0.
- **With processes:** twelve nodes on tmpfs, 5,000 lost bodies of 64 KiB and a cap of 10 MiB/s on each source. One receiver ran for 5 ms between stops of 150 ms by SIGSTOP. Alternating runs healed in 16.8, 10.9 and 13.1 s before,
  and in 8.0, 9.9 and 8.1 s after, with every key read back. The machine was overloaded, so these runs say nothing about latency: without any stop, six runs took 5.2 to 8.5 s before, and seven took 4.8 to 10.9 s after.

## A whole zone

`TestMeasureZoneRebuild` wipes one of ten zones of 120 simulated nodes with 960 nearly empty shards. The nodes return within 5 s, and the cluster was healed at 5.0 s, in one run and without a change of target. So the phases add no wait at that size.

```sh
go test ./test/scenarios -run MeasureZoneRebuild -zone.nodes 120 -v
```

On separate machines with 1,000 nodes, 5 s passed between the start of a wiped machine's nodes and their first placement. That machine had a third of its time withheld, and received 6 to 9 MB/s before it had any replica.
The likely cause is handshakes: each peer that had met an old ID dialed it about three times a second, and the control leader's check of the address waits in the same queue. The pause after such a dial is now 5 ms for each node of the map,
up to 5 s. One peer then causes 2 handshakes in 8 s instead of 23. **The gain in time is not measured.**

## What stands in the way

1. **A shard has one receiver.** A replacement starts from zero after about 2.3 s, so a rebuild with a slow receiver takes that much longer than the transfer.
2. **A shard settles only when its slow survivor is complete too,** and two survivors commit at the pace of the slower one.
3. **A leader that is the only good source can still throttle itself.** With 8,192 bodies and links of 32 MiB/s, its own bursts delayed its commits, and five decreases took it to 8 MiB/s: 10 to 16 s, as before.
   At 24 MiB/s there was no decrease, and the bodies arrived in 4.5 to 6 s. The pacer spaces batches, which does not shorten the delay that one batch causes.

## After a change of the control leader

The progress is in the leader's memory. A new leader first divided all that a target had ever received by its own time in office, so a shard's typical time seemed to be a second.
In the model, with shards that take an hour, a target with 90% that did not answer for a second lost its shard, as did a healthy one that had started later.
A restart of a control leader that is a target causes the former. A new leader now subtracts each target's first report, and leaves one without a report to the rule for nodes that are down for 30 s.

## Wrong guesses and rejected options

| Option | Result |
|---|---|
| Time a target from its placement | A slow leader's snapshot counted against it: 15.7 s with two changes, against 8.5 s with none. A slow source: 17.9 s with three, against 10.3. Timing from the first known backlog costs 0.7 s where the receiver is slow. |
| Let both targets race, and keep the winner | It needs a move back, and halves the rate of both if the sources are the limit. Not built. |
| Several changes of a timely target | With slow sources each repeats the loss. Only a probe shows that the receiver is the cause. |
| Cancel the batches that a replaced target has queued | They are about eight. A canceled batch counts as unavailable in reports. Not built. |
| Wait for a peer's first answer before predicting it | The new target then had no body after 1 s, and was replaced too. |
| Judge only targets that are up | A node that hardly answers is often marked down, and then keeps its shard for 30 s. Found by reading, after one of 40 runs took 25 s. |
