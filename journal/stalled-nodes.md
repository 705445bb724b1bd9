# The slowest requests of a kill, a pause and a catch-up

**Problem.** Three scenarios of `kavrel-bench heal` met their heal times and [missed the bound on p99](pace.md#open): `wiped-node --objects 15000 --put-rate 500` with a ratio of 4.9,
`overflow --put-rate 2000 --outage 20s` with 3.0, and `bad-source` with 152. **Result: the first and the last are now near 2, and the second still misses it.**

**Method.** A temporary build logged each slow request, peer call, round of a group, log sync and late timer on one clock. It ran on tmpfs in two series on 32-core virtual machines.
The first had a quiet host and the code before these changes. In the second, the host withheld up to 3.3 cores, and the baseline's PUT p99 was 4.5 to 9 ms instead of 3.0 to 4.4.
So the series do not compare exactly. Every run read all keys back. A second's p99 on the affected shards is its third slowest request.

## Causes

| Scenario | Time from the fault | Cause |
|---|---|---|
| `wiped-node` | 0 to 12 ms | The killed process keeps its sockets until it has exited. Its eight groups have leaders 1 to 4 ms later. |
| | 100 to 170 ms | All 24 rebuilds start at once: snapshots, sums, probes, scans and reports. A lightly loaded node has four processors, and their count follows the load only after 250 ms. |
| `overflow` | 0 to 70 ms | Each leader reads and decodes up to 2 MiB of log on its group's goroutine, in twelve groups at once. That was 70% of the catch-up's CPU time on the leaders. |
| `bad-source` | the pause | 40 ms until a call was late, and 350 ms of silence. A read also waited 10 ms for the paused node's term. |

**The wrong guess was the failover.** It delays at most one or two requests of `wiped-node`. Nearly all the slowest ones began between 100 and 170 ms.

## Changes

1. **Rebuilds start one at a time,** 20 ms apart on each leading node. The first eight used to start together.
2. **A node takes twelve processors for 10 s when one of its shards starts to move.** A permanent minimum would lose what [few processors save](cpu-per-operation.md), up to a fifth of a small PUT.
3. **A lagging follower's entries are read beside the group's goroutine,** one page of 64 KiB at a time on each node. Raft accepts an empty result from its storage, and a heartbeat response without a context makes it ask again.
4. **A stalled node is found in 15 ms.** [The manual](../docs/architecture.md#slow-nodes) has the rules, and the next section the reasons.

## The stall check

- **Silence on all connections, not a late probe.** A saturated node answers late, but keeps sending. Repair connections do not count, because their bytes may have waited in a socket.
- **A reference answers twice meanwhile.** That excludes a pause of the observer, its own link, and a delay of all nodes.
- **The verdict ends with the next byte.** That of an examination lasts 20 s and withholds copies, which would be too much for 15 ms of evidence.
- **The timeout learns.** No timeout tells a pause from a stall that is about to end, so the first stall on a quiet machine causes an election. Each premature verdict then sets the timeout to twice that stall, with a half-life of ten minutes.
- **Followers hold route requests during their check,** so a gateway learns the new leader without polling.
- **It needs no new message.** The request for an examination starts it.

A lower threshold for late calls also cancelled the last attempt of a failing request sooner, whose 503 then said only "context canceled". It now names the previous failure.

## Results

| Scenario and build | Healed, s | PUT p99 ratio | GET p99 ratio | Slowest PUT, ms |
|---|---|---|---|---|
| `wiped-node`, before | 0.9, 0.8, 0.8 | 8.6, 8.7, 5.1 | 4.9, 11.2, 3.9 | 51, 40, 22 |
| Only with 16 processors | 0.8, 1.5, 0.8 | 2.2, 3.7, 1.9 | 4.5, 2.7, 2.9 | 13, 19, 11 |
| With 1, 3 and 4 | 1.4, 2.2, 1.0 | 2.3, 2.2, 2.7 | 2.0, 1.9, 2.8 | 15, 21, 15 |
| And twelve processors; the second lost 3.3 cores | 1.8, 3.8, 0.8 | 1.7, 6.2, 1.8 | 1.3, 3.9, 1.8 | 10, 101, 16 |
| `overflow`, before | 1.7, 1.8 | 10.8, 8.5 | | 63, 38 |
| Only with 16 processors | 1.9, 1.7 | 5.4, 4.0 | | 35, 23 |
| With 1, 3 and 4; the second had a baseline of 7.6 ms | 2.7, 3.0 | 3.7, 1.2 | | 36, 24 |
| And twelve processors | 2.4 | 2.6 | | 24 |
| `bad-source`, before; the second with 16 processors | 7.3, 7.1 | 77, 92 | 106, 138 | 456, 426 |
| With 1, 3 and 4 | 14.0, 6.9, 7.6 | 1.8, 2.3, 1.6 | 2.2, 2.3, 1.6 | 31, 36, 44 |

The twelve processors were a minimum for the whole run. **Change 2 as committed was not timed,** nor its cost in CPU time.
The ratios of `overflow` cover one second before the changes and two after them, which halves the share of slow requests; the slowest PUT is the fairer figure.
The heal of 14 s was the first large one on its machine, and slow before the pause too, as in [earlier series](pace.md#method).

Starts 70 ms apart gave PUT ratios of 1.3 to 2.0 with four processors. In those three runs the wiped node happened to start 0.6 s later, which moved much of the rebuild out of the measured second, so that was not kept.

## False moves of leadership

Six nodes with 48 shards and objects of 4 KiB, on a machine with a load average of 45 to 210 on 32 cores. Saturation is 512 writers and 512 readers on four cores, and light load is 200 PUT/s and 200 GET/s.
Elections include the transfers back.

| Load | Elections before | After | Stall verdicts |
|---|---|---|---|
| Saturation, 60 s, alternating | 0, 0, 0 | 0, 6, 0 | none; the six followed verdicts of the examination |
| Light, 60 s, alternating | 0, 0, 0 | 0, 4, 0 | 0, 3, 1 |
| Saturation, 90 s, both builds at once on the same cores | 16, 7, 17, 18 | 20, 4, 26, 7 | none |
| Light, 90 s, both builds at once | 0, 0 | 0, 0 | 0, 1 |

The first two rows had a half-life of 2 s for the delays of probes, and the others the present 10 s. In the third row the elections are equal, 58 and 57, but the examination reached 24 verdicts instead of 16.
That may be chance, or the earlier start of examinations. Nodes sent a quarter more probes in saturation, and twice as many under light load on such a machine.

Those probes also made `TestUniformDelayDoesNotMultiplyTheMessagesOfAWrite` exceed its 45 frames once. A check that can reach no verdict now does not start, and the examination's probes supply the delays.
That test then counted 40.0 frames on average, against 39.5 without any check. The runs above and those of the results precede this change.

Distance was simulated, since that kernel has no `netem`. Six nodes with twelve shards got the delay at once, and 30 s of load, twice each:

| One-way delay and jitter, ms | Elections before | After |
|---|---|---|
| All nodes: 10 and 5; 40 and 40; 1 and 30 | none | none |
| One node: 12 and 6 | 2, 2 | 3, 2 |

## Limits

- **A kill.** Until the process has exited, no peer and no client can tell it from a busy one. That took 7 to 18 ms, and 38 to 56 ms for a process that had served a rebuild. Of `wiped-node`'s 250 GETs a second on the affected shards, 44% go to that node as
  their gateway or leader. So 12 ms delay about one beyond the bound of 5 ms, of the two that p99 allows, and **one second of this load cannot meet the bound in every run.**
- **A pause.** A request waits 10 ms and three usual calls until it is late, 15 ms for the check, and 2 to 5 ms for the election. In `bad-source` that delays three or four PUTs, and the two kills three to five more, of the 12 to 14 that p99 allows.
  Shorter timeouts are within the ordinary stalls of these machines, whose timers were up to 8 ms late during a rebuild.

## Open

- **`overflow`** still has requests of 10 to 36 ms in the first 70 ms, and again when the resumed node finishes its applies, after 250 to 600 ms. That happened with twelve processors too. Its 24 shards then locate and fetch their small bodies together,
  which cost each source about 45 and 145 ms of CPU time for 28,000 bodies in a profile. That would fit, but was not isolated. [Later runs](catch-up-and-bad-source.md) refuted it.
- The resumed node applies up to 1 MiB of each log at once, which takes 200 to 460 ms with all its groups together. Clients of its own gateway would wait, and the scenario has none.
- A process takes either about 0.1 s or 0.5 to 1 s from its start until it opens its groups. The cause was not found.
