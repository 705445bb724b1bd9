# Repair has one package for each job, and one function decides deletions

## Problem

`internal/repair` had 2,683 lines, five jobs and no unit test, because everything hung on one `Service` that needed a Raft host.
Six call sites deleted bodies, each with conditions of its own: apply, the scan, moved shards, two kinds of quarantined copies, and a rehash.
Erasure coding and splits each add a condition to all of them, and one that is missed loses data.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What lists the expected bodies? | an iterator of bodies; a description of a Pebble table | The description (`inventory.Table`). The scan, the missing set and the epoch must come from one snapshot, and the scan parses no value. |
| Where is the body key's type? | an alias of `GroupID`; a distinct `SpaceID` | A distinct type. The compiler then found every place that assumes one shard for each space; each now calls `GetShardSpace` or `GetShard`. |
| Is a moved shard decided once, or for each body? | once is cheaper | For each body, so that a fact about one body can veto every kind of deletion. The peers are still asked once for each page. |
| How does deletion learn that a voter is complete? | move `Report` below repair; a function in the configuration | The function. `Report` has types of `multiraft` and `repair`, so moving it would only have moved the cycle. |

## Two definitions of a complete replica

`node remove` accepted a voter whose backlog was zero, so that it also works without a quorum. That test omitted three conditions of
`Report.IsComplete`: a damaged file that is still being checked, a node without a usable disk, and a state that is not trusted. In each the backlog can be zero
while bodies are missing. Both forms now use `Backlog.IsExact` and `checkState`. This is the one intended change of behavior, and it only refuses more.

Two smaller ones: a replica that retires during a scan stops deleting orphans at once, and `kavrel_repair_orphan_bodies_total` also counts quarantined orphans.

## A mistake

The pure function takes "the node has a replica" as an input, where the old code had only waited for the host's lifecycle lock. The cleanup is woken when a replica
stops, which is just before it is destroyed, so it sometimes still saw the replica and freed the space 20 s late. `TestDrainsThatCannotFitAreRefused` failed in 4 of 60 runs.
Counting a stopped replica as absent fixed that, but read the facts before the replica had saved an unproven log. The cleanup now waits for the lock first, and then observes.
