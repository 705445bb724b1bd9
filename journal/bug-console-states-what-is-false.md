# The console and the status stated what is false

**Found by** an independent test of release 0.4.0 in a browser. All eight finds still held on the code of version 5, by reading or, for the remaining time, on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A rebuild of 215 s was to take 9,531 minutes | A node counts a batch at its end. At a low `repair-rate`, one batch outlasts the 30 s over which the rate is averaged, so a node had no rate or a decayed one. | The average spans at least 16 batches. There is no estimate while a node has waited over 5 s for its first. |
| A node's absence vanished from the events | Changes of the map came from the oldest node alone, which misses its own absence. | They come from the three oldest nodes and the oldest of further zones, eight at most. Equal messages with overlapping ranges of map versions are one event. |
| An outage of the control group was no event | Events came from changes of the map, which need that group. | Each control voter records that it knows no leader, and each node a gap in its own samples. |
| The last hour had a backlog of zero beside "Missing bodies 8,182" | An absent node reports nothing. | One voter of each shard adds the bodies of absent voters. |
| A restart turned earlier traffic into zeros | A point summed the nodes that had it. | A point that lacks a node is dashed, and its zeros are gaps. |
| Amber "at risk" while every PUT got 503, and "went down" for a node that answered | Only a lack of space counted as a refusal. A node without a disk counts as down. | Shards without body disks refuse uploads too. The event names both causes. |
| "healing" under "not rebuilding" | That health only means a complete majority. | A shard with an absent voter and no target is shown as `waiting`. |
| "its replicas are rebuilt" without a majority, and nodes listed twice | The event guessed. A wiped node's former entry has its successor's name. | The event says only that data was lost. The entry reads "former". |
| A lookup of corrupt copies vanished after a second | Its own find changed the shard's health, which removed the result. | Only a health below that of the result removes it. |
| 73% used where `df` had 27% | Blocks that ext4 reserves for root counted as used. | They are neither used nor free. |
| "Free for uploads 0 B" while uploads succeeded | The figure needs three copies, and an upload two. | It then shows what fits with two copies, and says so. |

## The remaining time

One node is wiped without load, and `status` is asked about every 1.5 s. One run each, on a busy machine. The error is the estimate over the real time, less one.

| Nodes, shards, `repair-rate`, bodies | Duration | Median and highest error before | After | Statuses without an estimate |
|---|---|---|---|---|
| 6, 24, 200 KiB, 1 MiB | 135 s | 116%; 98,000% | 27%; 1,410% | 22% before, 30% after |
| 3, 6, 200 KiB, 64 KiB | 159 s | 30%; 1,090% | 26%; 830% | 9%, 4% |
| 3, 24, 1 MiB, 128 KiB | 87 s | 5%; 50% | 5%; 80% | 2%, 0% |
| 3, 1, 1 MiB, 4 MiB | 96 s | 10%; 180% | 9%; 340% | 4%, 7% |

Batches in flight still count as missing, so the estimate can exceed the real time by that of one batch: it said 22 s at 5 s before the end. Early in the second row it once was 2.6 times the real time.

## Options that were rejected

- **Leave root's blocks out of the capacity.** That would change the nodes' weights, and start moves at an upgrade.
- **Ask every node for the changes of the map.** At 1,000 nodes that is over 10 MB for each refresh.
- **Match events by their times.** A node that was cut off records a change late. Only a cluster below version 5 does that, and can list such an event twice.
- **A new value of `health` for waiting shards.** Scripts compare it, so `waiting` is a further field.
- **A gap for every point that lacks a node.** One restart among 1,000 nodes would erase the history.

## Tests

In Chromium: `operations.TestConsoleHistoryShowsAnAbsenceAndAnOutageOfTheControlGroup`, `TestConsoleKeepsALookupThatHasFoundTheFault`, `TestConsoleShowsUploadsThatSucceedWithTwoCopies`,
`TestConsoleShowsDisklessAndWaitingShardsAndTheShareOfDF` and `TestConsoleShowsARebuildAfterAReload`. Also `history.TestMergeListsEachChangeOfTheMapOnceAtItsEarliestTime`, `history.TestOutagesThatNoMapRecordsAreEvents`,
`health.TestNoEstimateRestsOnANodeThatHasFinishedNoBatch`, `health.TestShardWaitsUntilItsRebuildHasATarget` and `schedule.TestRateHoldsBetweenJobsThatOutlastTheAveragingTime`.
