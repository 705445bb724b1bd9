# The cost of many shards

**Problem.** With 2,880 shards on six nodes, an idle node sent 3,400 frames a second and kept 11,600 goroutines. A listing sent 13,000
frames, and a rebuild of 10,000 small bodies raised PUT p50 up to 70 times. With 8,000 replicas on one core, elections did not end.
Splits will create such counts, and more shards mean more receivers in a rebuild.

**Method.** [Scale](../docs/scale.md#method) describes the load. Times are from an idle 32-core machine, eight cores for each cluster, three alternating runs.
Steps marked "shared" ran once on a busy machine, where only counts and profiles mean much.

| 2,880 shards | Before (dae7d8e) | Heartbeats alone (shared) | With tasks, slots and batched reads (b81fd07) |
|---|---|---|---|
| Idle frames per second and node | 3,470, 3,470, 3,085 | 32 | 28, 26, 25 |
| Idle MiB; of which stacks | 384, 381, 374; 123 | 342; 102 | 242, 232, 223; 41 |
| Frames per PUT at 500 PUT/s | 65 | 12.4 | 11.8 |
| PUT p99 at 500 PUT/s, ms | 18.1, 16.9, 15.4 | unchanged | 3.0, 3.5, 6.9 |
| LIST, ms; frames | 54, 50, 50; 12,900 | unchanged | 24, 22, 29; 231 |
| Rebuild, CPU-seconds | 42, 46, 45 | 41, against 56 there | 32, 32, 37 |
| Its worst second's PUT p50, ms | 88, 137, 142 | unchanged | 3.0, 3.3, 9.8 |

The host withheld CPU in the third run of the last column.

The final code (333af70, three runs) had 197 to 212 MiB, a PUT p99 of 3.0 to 5.4 ms, a LIST of 25 to 34 ms, and a rebuild of 36 to 40 CPU-seconds at a p50 ratio of 1.0 and a p99 ratio of 2.1 to 2.6.
The rebuild's CPU time rose with the even spacing of its starts, although two changes had removed work. A bucket change fell from 0.23 s and 26,000 frames or more to 0.08 s and 11,900.

## Heartbeats

| Option | Why |
|---|---|
| A quiesce handshake for each group, with node liveness to wake followers | Not built. Each lost or reordered handshake needs its own repair, and a follower that restarts or lags must still be found. |
| A hash of all quiescent groups for each node pair | Not built. It saves about 10 bytes for each group and heartbeat, and a difference needs the list anyway. |
| **The list of (group, term, commit) in one message, compared with summaries** | Chosen. It has no state that can be wrong for longer than one interval. Every difference falls back to Raft's own heartbeat. |

- The same message carries commit notices. Each had cost two appends, two acknowledgements and a timer, which is why a PUT took more frames with more shards.
- A member that differs gets a heartbeat without a tick. The delayed answers of a resumed node would be a burst of ticks, and Raft would find no active quorum.
- A failed follower causes no ticks while a majority answers. Otherwise two fifths of the groups would return to their old cost for the whole outage.
- A leader whose goroutine is blocked is left out of the message. With it included, followers would never replace a leader that hangs in Pebble.
- **Two faults that tests found.** The term view was published only after a Ready, and had relied on the next tick. And a flag that marks a probe
  stayed set from the last tick, so the next commit sent Raft's notice.

## Work for each commit

A commit woke its groups eight times: the proposal, three log writes, two appends and two acknowledgements. The end of a log write now wakes a group only
if it can commit or apply something, and the acknowledgement of a committed entry waits for the next round. That leaves four. Followers of a busy group learn
the commit index with every eighth entry, so they write their applied index, digest and state row once for eight. The mismatch row is cached.

**The goal of halving Raft's share was missed.** With 48 shards saturated by PUTs of 4 KiB (shared, one run each), groups, the log writer and the mismatch row took 34.7% of the profile before
and 31.2% after. Of the latter, 11.3 points are the state machine and 7.4 are insertions into Pebble's memtable, a third of them for the log. Raft's library and its encoding
are 5. Batches of eight save three of a PUT's rows on two replicas, and each other row still costs a search of the skip list. A log outside Pebble would remove 3 points;
salvage, quarantine and encryption all read the log from there, so it was not built.

## Background work

Each replica had eight goroutines, whose stacks Pebble's reads grow to 16 KiB or more. The collector counts stacks towards its goal, so they cost up to five times their size.
A group and its tasks now have a goroutine only while they run. The repair worker's three went after the timed runs: a node with 1,440 replicas then had
102 goroutines, 5 MiB of stacks and 208 MiB in all (shared). About 30 MiB are live heap, and the collector lets that grow fivefold.

All leaders planned their maintenance on the same tick of the wall clock, so that an idle process wakes rarely. With 480 leaders that burst was the p99 of PUTs.
A node now uses one phase for each 32 replicas.

## Rebuilds

The profile of 52 CPU-seconds had 7.8 in reconcilers that woke at each of 1,440 map changes, 5.4 in reports that polled each missing body, 2.5 in the control
leader's plan after each change, and 1 each in removal checks and in Raft's formatting of discarded log lines.

| Change | Removes |
|---|---|
| A map change wakes only the groups whose placement changed | the reconcilers' share, down to about 1 |
| Settlements share a command | over 80% of the map changes |
| A report's wait reads only up to the first missing body, and the newest voter is asked first | the reports' share, down to 0.9 |
| Eight slots for each node, held for 150 ms to 1 s | no work, but the burst |
| A first snapshot of up to 32 KiB is a batch | two tables and four syncs for each replica; 1.5 CPU-seconds |
| A membership change repeats no finished exchange of lineages | most of about 40 probes for each replica; 1.6 CPU-seconds and their frames |

The last two came after the timed runs, and their gain is only that of the profile.

- **Slots are on the leaders, not in the plan.** A limit in the plan needs a map change for each batch, and leaves the other shards without a target that `status` can name.
- **A limit on concurrency alone** was rejected by arithmetic: 40 rebuilds of 10 ms each still saturate the cores. The minimum time makes it a rate of 53 a second.
  The cost is that the last of 1,440 replicas starts after 5 s, and the last of 4,000 after 15 s. A node that leads up to eight affected shards never waits.
- **Slots with a minimum time stay in step.** All 40 were released together every 150 ms, and that burst was the p99 of 15 to 30 ms. A token bucket of one start in 20 ms
  replaced the minimum time. The p99 ratio fell from 4.2 to 6.6 to between 2.1 and 2.6, together with the other changes after b81fd07.
- **Pacing raises the CPU time,** because fewer messages share a write and a wake-up. About 45% of the remaining profile is system calls and the scheduler.
  The clients' load is 5 of the 32 CPU-seconds. The goal of 20 was missed.

## Listings and bucket changes

A listing needed a ReadIndex in each shard. The leading node now asks each other node once for its terms, which is the argument of a gateway's single read.
It still opens an iterator in each shard, 35 to 40 µs of CPU each. A bucket change still needs an entry in each log, and so four Raft messages for each shard, which share
writes and syncs. Only the gateway's calls are for each node: 64 shards at a time.

## The election storm

Three nodes with one core each and 8,000 shards were still saturated 300 s after `cluster init`, with the shared heartbeats already in place.

- **Wrong guess: a longer campaign backoff suffices.** It grows by 4 ms for each replica without a leader, and was part of that run.
- **Cause.** Thousands of runnable goroutines put the goroutine that reads heartbeats behind seconds of work. Peers counted as silent, their groups campaigned, and
  each round of `init` added 8,000 reports and a ReadIndex for each.
- **Fix.** Groups, tasks and reports run through a queue of 64 workers, which adds workers only when all are blocked. A leader that waits in that queue stays in its node's
  heartbeat. With those two, the same cluster served after 22 s and 14,718 elections, and then fell to 0.16 cores for each node.

**Open then, and [fixed since](bug-queues-outlast-timeouts.md).** With all three nodes on one core of a busy machine, the elections ended in one run of five, after 80 s, and CPU use fell to 0.11 cores each. In that run `init` was
killed after 12 s. In the others it kept polling, and about half of the replicas had no leader after 108 to 140 s.

- The reports of abandoned requests were a third of the profile. A report now ends with its request. That did not end the elections.
- Nor did rounds that were eight times as far apart while most nodes did not answer. That change was dropped.
- Peers still count as silent for 2 s about twice a minute, and a broken connection makes all followers of that node campaign at once. Whether the collector's
  mark phase or the epoch entries of each minute cause that silence was not isolated.

## Failover and the start of a rebuild

With 48 shards, all new leaders were elected within 2 ms of the first broken connection. The second of a kill still has a PUT p99 of 24 to 34 ms, as before, against 2.7.
The kernel closes a killed process's sockets only after it has freed its memory. That took 6 to 12 ms for a node of 65 to 93 MiB, and 12 to 22 ms for 140 to 160 MiB.
A process that only touches 100 MiB takes 2 ms with huge pages and 19 ms without. The heap already has huge pages. Until then the leader is merely silent, and suspecting
it after 5 ms would cause elections under any load. A thread with its own descriptor table could close a socket sooner, but helps with no failure except SIGKILL, and was not built.

A wiped node is started, registered and given its targets 95 ms after the kill, and small snapshots are installed 15 to 30 ms later. The 2 to 3 s before the first body of a large replica are its snapshot,
0.7 to 0.8 s for each 150,000 objects, and the reference scan. The sender waited for each page before it read the next. It now reads meanwhile.
That gave 0.56, 0.49 and 0.51 s against 0.81, 0.69 and 0.81 (shared). The receiver's table writer is the remaining limit; several tables in parallel were not tried.
