# One clock for a node, from current samples only

## Problem

Leaders and gateways had a sampler each, and the control leader used its own clock. To keep three nodes writable with one down and one clock wrong, a leader
remembered the absent voter's last reading, advanced it by its own monotonic clock, and relayed it to restarted peers. That gave one machine two votes.
Four fixes added rules for when to discard such a sample, and a machine whose clocks both stood still could still backdate versions by the length of its pause.

## Decision

`clustertime.Clock` serves leaders, gateways and the control leader. It uses only samples of the last 15 s, and a leader only those after its election.
The voters decide a group's time. If those that answer differ by over a minute, up to five zones choose between them.

A zone votes twice: that one of its clocks has reached a time, and that one has not passed another. Both hold for the true time if the zone has no wrong clock, so two zones
bound it. A second node in the zone of one wrong machine therefore decides, even while the third zone is down. A majority of single votes could not.

A gateway now follows the majority in both directions. Before, a fast one answered 403 to valid signatures.

## A pause that stops both clocks

Such a leader keeps its term if another voter is down, and its samples are as late as it is until the next round.

| Option | Result |
|---|---|
| Take the time from followers' acknowledgements | They follow the entry, which is already dated. |
| Make a follower leave the term after a silence | The old leader has the longer log, wins again and commits the entry. |
| Read a clock for each write | A round trip on every PUT. |
| **Compare with the time that the command brings** | Chosen. It is another node's, or the client's signature. Without one, or if it differs by over 2 s, the leader reads the voters again. |

So only a write that enters at its own leader without a header signature pays a round trip, as every other write does to reach the leader.
Expiry and bucket calls are rare, and always read again.

## A wrong first version

It took a shard's time from the five zones alone, which needs only four samples per node. `TestLateAttemptChangesNothingAfterAnyDelay` failed:
three wrong clocks on nodes without a replica outvoted three correct voters. Each leader now samples its voters too, and followers no longer do.

It also gave up on a peer whose last request had failed, and so reported a disagreement just after a partition had ended. A caller now waits for one new failure, or 250 ms.

At first only a call with an invocation ID brought its signing time. `kavrel-bench` sends none, so a sixth of its PUTs read the clocks. At 500 PUT/s on tmpfs,
the build with that had a p50 of 2.40 to 2.89 ms against 2.28 to 2.52 for the previous release, in four runs each.

## Cost and limits

- With only two clocks left, as on three nodes with one down, a difference of over a minute refuses writes with 503. A remembered sample used to decide that.
  Reads continue while their signatures are valid by the later clock. Six scenarios that relied on remembering now run with a fourth node, and one checks the refusal.
- For up to 5 s after such a pause, that machine can accept a read whose signature expired during it.
- Counting takes 0.5 µs for voters and 0.7 µs for zones on a busy machine, without an allocation (`BenchmarkCountVotes`).
