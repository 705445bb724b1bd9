# What a rebuilt replica costs

**Problem.** With 2,880 shards on six nodes and eight cores, the rebuild of 1,440 replicas with seven bodies each took 36 CPU-seconds. It raised PUT p99 2.4 times,
and 6 times beside `wait-healed`. The goals are 20 CPU-seconds and a ratio of 2. [Earlier work](many-shards.md#rebuilds) had paced the rebuilds, and left a flat profile.

**Method.** A build that counts frames by method, and logs each Raft message of six groups, showed more than the profile: 135 frames for each replica.
One group's trace had ten ReadIndex rounds, each with up to six heartbeat frames and a forced commit notice.

| Change | Removes, for each replica |
|---|---|
| A membership change needs no ReadIndex once the leader has applied an entry of its term | four rounds |
| The leader announces a checkpoint's commit at once, and a voter looks for the view before it asks | two or three rounds |
| A request for a report names the leader's term and applied index. The reports of all voters in that term confirm it, as for a gateway's read. | three rounds |
| A gone voter leaves together with the joint configuration | one of four membership changes |
| Apply gives Raft a step only for the members whose role changes | two or three rebuilds of Raft's configuration for each change |
| Backfill runs after a status change only if the snapshot or the role has changed | about eight empty passes |
| A worker remembers that it needs no scan and has no unverified body, until a hook or a snapshot says otherwise | three Pebble reads in each report, usage poll and scrape; 1.6 CPU-seconds in all |
| A checked snapshot is remembered, and the oldest open epoch is read on demand | three more reads in each report |

Frames of the five survivors fell from 213,000 to 140,000, of which heartbeats and their answers from 57,000 to 5,000. Socket writes fell from 128,000 to 74,000, and allocations from 14 to 9.6 million.
The changes were counted by their frames and reads, but timed only together.

**`wait-healed`** began each request with a report from every replica, and sent a request each second, whatever the interval between rounds was. It now waits ten
round intervals for each request, up to 20 s. While its node's map has over 32 groups in a rebuild, it watches only that map.

Three alternating runs on an idle 32-core machine, eight cores for each cluster. A ratio compares the median second of the slowest five with that of the baseline.

| | CPU-seconds | p50 ratio | p99 ratio |
|---|---|---|---|
| a89abda | 37, 36, 36 | 1.1, 1.0, 1.0 | 2.0, 2.9, 2.4 |
| a89abda with `wait-healed` | 43, 41, 38 | 1.1 | 5.7, 7.0, 5.4 |
| After | 29, 26, 28 | 1.0, 0.9, 1.0 | 1.2, 1.3, 1.3 |
| After, with `wait-healed` | 28, 28, 27 | 1.0 | 1.5, 1.8, 1.5 |

With 8,000 shards and `wait-healed`, one run on a busy machine without pinned cores took 23 s and 94 CPU-seconds, at ratios of 1.6 and 1.5. Its baseline was noisy.
At a89abda, an idle machine had 102 CPU-seconds and ratios of 1.0 and 2.6 without `wait-healed`.

**A wrong step.** The leader's index first replaced the replicas' ReadIndex before a member leaves, too. Every committed reference was covered, but
`TestDrainEndsUnderLoadWithASlowVoter` failed 2 of 36 runs. Presumably a slow voter's own, later index had also covered the uploads that were running at the last change.
The shortcut now applies only without learners and retiring members, and the test passed 60 of 60.

**The goal of 20 CPU-seconds is missed.** The clients' 1,600 PUTs and the idle work are at least 5 of the 28. No function above the system calls has over 8% of the rest.
What remains is about 75 frames, ten lineage probes, five synced log writes on each of three nodes, and one election for each two replicas.

| Not built | Why |
|---|---|
| Start rebuilds in bursts, so that they share writes | Bursts were the cause of the p99. |
| Delay background frames by a few milliseconds | A connection makes only 400 writes a second, so 5 ms would save at most half of them, and slow each of a rebuild's 15 round trips. |
| One probe for each pair of lineages instead of two or three | It changes the compare-and-swap that the start-up model checks, for about 10 frames. |

A later profile of the five surviving nodes, on a busy machine where the rebuild took 12 s and 35 CPU-seconds, was as flat. The goal needs 29%:

| Work | Share |
|---|---|
| Raft groups; of that, apply | 14%; 8% |
| Handlers of peer calls; of that, reports | 13%; 4% |
| Writes to peers | 10% |
| Reads from peers | 8% |
| Background tasks; of that, leaders' maintenance | 8%; 3% |
| Go's scheduler | 7% |
| The benchmark's own scrape of the metrics each second, which reads the usage of each led shard | 5% |
| The log writer | 4% |

A cache of each shard's usage would remove 4%, and nearly nothing at a usual scrape interval, so it was not built.

## The scrub of small bodies

The scrub looked up, opened, read and closed for each body. It now passes up to 1 MiB of its cost to `FindIntact`, as `verify` does: 32 small bodies without clients, and 4 with them.
Only a body that fails is verified alone, which decides about quarantine. The rate is the same.

Three idle nodes with 60,000 objects of 1 KiB, both builds at the same time on a busy machine. All their CPU time over the scrubbed copies, in µs:

| Before | After |
|---|---|
| 293, 430, 431 | 68, 112, 97 |

`TestSmallBodiesShareTheOpeningOfTheirSegment` counts the opens, and checks that a removed file is still noticed.

## The control leader at 1,000 nodes and 8,000 shards

Times are from package benchmarks on a busy machine.

| Work | Cost | Result |
|---|---|---|
| A plan for a balanced cluster, after each map change | 63 ms, from comparing each pair of nodes | 12 ms: the search ends at the first node that no target can undercut |
| Plans during a zone's rebuild | after each settlement, up to 100 a second. Each compares 2,400 rebuilds with 900 nodes, and asks each wiped node's successor. | two a second, unless a node's record has changed |
| The first plan for a lost zone of 100 nodes | 0.6 s, for lost replicas times nodes | unchanged |
| `status` | 0.15 to 0.25 s to build, linear | unchanged |
| `wait-healed` | a round of all nodes each second | one in 20 s |
| A map change on each node | 15 to 47 µs to apply, and a sort of the node IDs | unchanged; a node takes at most 40 a second |
| Liveness | two probes a second for each node | unchanged |

**Tests.** `TestRebuiltReplicaCostsFewMessages` counts 74 frames, against 134 before.
