# Deciding that the cluster is healed

## Problem

Heal time is the headline number, and `wait-healed` measures it. A false "healed" falsifies the number and tells
an operator that it is safe to stop a node. The check must also answer within two seconds at 1,000 nodes, some of
them dead, and polling it must not slow the repair that it watches.

## Where the answer comes from

| Option | Verdict |
|---|---|
| Nodes report to the control group, which keeps the state | Not built. The state is stale by one report period, so a node that was just wiped looks healed, and nothing is known while control is down. |
| The asked node requests a fresh report from every node | Chosen. A request names the node's incarnation, so a wiped node refuses it before control has noticed. |

A group is judged by the newest membership that any replica reports, not by the map's target nodes. Judging by the
target would count the learner of every planned move as missing redundancy. The target still matters in two cases:
a rebuild that has not swapped its voter yet, and a group that recovery reduced to one voter. Voters are compared by
their voter sets and not by generation, because adding a learner changes the generation.

The map is confirmed while the nodes are asked, not before. A report may take one second, and a confirmation without a
control quorum takes its whole timeout, so the two in sequence would not fit in two seconds.

## Waiting

A round asks every node, and each replica runs a ReadIndex: 24,000 of them at 1,000 nodes. Frequent rounds are
expensive, and rare ones add their period to the measured heal time. So between rounds the asked node polls only the
group with the largest backlog, every 25 ms, at about three requests per poll. It starts the next round when that
group is healed or a second has passed. Rounds are at least 2 ms per node apart.

## Measurements

Single runs on a shared 32-core machine, with six nodes, 24 shards and 600 chunks, and no client load:

| Case | Time of the command |
|---|---|
| `wait-healed` on a healed cluster | 0.01 s |
| `wait-healed`, asked of a node that was just wiped and started | 0.53 s |
| `status` with one node killed | 0.45 s |
| `status` with one of five nodes paused | 1.64 s |

Evaluating the reports of 1,000 nodes and 8,000 shards takes 51 ms (`BenchmarkBuildStatusOf1000Nodes`). The requests to
1,000 real nodes were not measured.

## Wrong guesses

- The first version called every group without a current replica "without quorum" and suggested `cluster recover`.
  Pausing a leader showed that advice during an ordinary election, and so did a waiting start-up check. Status now
  separates "a majority answers but has no leader" from "no majority answers".
- A write-off was expected to make its shard healed at once. Its chunks stay referenced until their epochs close,
  so the shard stays lost for some minutes. The command now says so.
- After `cluster recover`, a sole survivor counted as healed, because one node is also a valid small cluster, and the records
  of removed nodes are pruned. A warning in the manual was no fix. The map now remembers the voter count that shards had.

## Recovery needs the names of the lost nodes

From one node, a partition looks the same as lost machines. With only `--yes`, a script on the minority side would
split the cluster. So `cluster recover` needs the names of exactly the absent voters, and the node recomputes that
set before it acts. A wiped voter needs no name, because its successor proves that it is gone.
