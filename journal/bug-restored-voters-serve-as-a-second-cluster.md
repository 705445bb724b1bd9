# Restored voters served as a second cluster

**Found by** an independent test of [the comparison of histories](bug-restore-before-a-move-splits-a-shard.md). The commit before that comparison has it too (one run).

**Symptom.** Three nodes were drained to three added ones, and restored to before that while those were off. When all six ran, each side reported `HEALED` and answered 404
for the other's acknowledged writes. `cluster recover` found nothing. It showed if the restored nodes changed no map, in about half of the runs.

**Cause.** The restored map was a prefix of the later one, so the later nodes took it for a lag. Each side had a control leader, so no node polled the other side, and
`checkHistory` sees only the maps of a leader's callers. No shard had a node on both sides. The scenario of the comparison always forked the map.

**Fix.** The later nodes contact the restored ones, which therefore know them from handshakes. From cluster version 3 on, a node asks one such node per second for its map.
It installs a descendant of its own, and shows the new position to the leader of its earlier map, which stops that control group. The later map names the peers with which
each shard compares its history, so both memberships stop until `cluster recover`. Restored nodes that the later map has removed stop serving.

**Cost.** One call per second while a node has had a handshake with a node that its map lacks, and none otherwise.

**Test.** `TestRestoredVotersWithAnUnchangedMapStopWhenTheLaterOnesReturn`. With real processes, both sides answered 503 in three of three runs that kept the map version.
A recovery kept the selected history in one run each with two and three restored nodes.

## What remains

- Both sides serve until they meet, and for about a second longer.
- Copies of a cluster version below 3 still serve as a second cluster, because their maps have no epochs that prove descent.
  `TestKnownIssueRestoredVotersServeAsASecondClusterAtVersion2` shows it.
- Not tested: a map of another branch is ignored here. The later nodes notice it when they start, but perhaps not when a partition between two running sides ends.
