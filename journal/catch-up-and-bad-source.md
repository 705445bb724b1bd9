# What keeps a catch-up and a bad source above the bound

**Problem.** After [earlier changes](stalled-nodes.md#open), `kavrel-bench heal --scenario overflow --put-rate 2000 --outage 20s` still had 2.3 to 3.1 times the usual p99, and `bad-source` was at the bound.
**Result: both still miss it.** One cost is removed, and the next ones are identified.

**Method.** Three nodes on tmpfs on one 32-core virtual machine. A temporary build logged each commit over 5 ms, and Go's execution tracer covered the resumption. In one second, p99 allows 20 slow PUTs of `overflow`, and one of `bad-source`.

## `overflow`

The slow commits come in two groups: in the first 50 ms, and from 300 to 650 ms, when the resumed node finishes its applies.

| Variant, six runs each | PUT p99 of the first second, ms | Baseline, ms |
|---|---|---|
| Unchanged | 8.5 to 18.6 | 3.8 to 5.0 |
| Sources answer no request of repair for 2 s | 17.2 to 30.9 | 4.1 to 7.4 |
| A source locates and reads one batch at a time | 7.7 to 23.6 | 3.8 to 6.8 |
| Twelve processors | 10.7 to 25.1 | 4.4 to 6.2 |

The four clusters of a run overlapped in a fixed order, so small differences mean nothing. **The guess that small bodies cause the excess was wrong:** both groups remain without any repair.

**The first group comes partly from old acknowledgements.** A leader keeps sending until the connection counts as silent, after 2 s. The resumed node acknowledges each of those appends, about 1,400 to each leading node.
For each, the leader read its log twice on the group's goroutine: for the [digest](../docs/architecture.md#start-up-check) of the acknowledged entry, and for the term of the last entry that it had sent. That took 25 to 50 ms on a busy machine, in twelve groups at once.

The term is now read once (`TestTermOfAnEvictedEntryIsReadOnce`), which halves those reads. It was not timed alone. A build that also skipped the digests shows the most that this path can give:

| Three alternating runs, one cluster at a time | PUT p99 of the first second, ms | Ratio | Slowest commit of the first 50 ms |
|---|---|---|---|
| Before | 12.2, 11.7, 16.0 | 3.4, 2.9, 4.3 | 12, 15, 25 |
| Without either read | 10.2, 6.6, 9.9 | 2.6, 1.9, 2.9 | 17, 8, 10 |

The digests stay, because they find a diverged history, and even their removal does not meet the bound. Reading a round's acknowledged entries with one iterator would keep the check, and is untried.

The second group has commits of 5 to 15 ms. Without repair the leaders have no further work then, which suggests the resumed node's use of the same machine. That needs a run on separate machines.

## `bad-source`

Six runs with 20,000 objects, half of them of the build above. They healed in 3.4 to 5.3 s, so that a few requests set the ratio.

| Runs | PUT p99 ratio | Slowest PUT, ms | GET p99 ratio |
|---|---|---|---|
| Two that had healed before the receiver's restart | 1.8, 1.9 | 42, 34 | 3.5, 2.2 |
| Four with that restart | 6.2 to 9.2 | 206 to 255 | 0.6 to 6.5 |

- **The pause** delays requests by about 30 ms, which is the [stall check](stalled-nodes.md#limits).
- **The two restarts** now follow each other within 0.3 s, because the rebuild continues during the pause. A restarted follower passes `/readyz` before it has heard from its leader, which sends it nothing until its next heartbeat, up to 500 ms later.
  A commit waits for that if the other follower is killed meanwhile. In a trace, the restarted node learned three of its leaders after 152, 196 and 219 ms, and the waiting commits ended within 3 ms of each.
  That is [fixed](bug-restarted-follower-waits-for-a-heartbeat.md) since.
