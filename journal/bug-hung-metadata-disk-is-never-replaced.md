# A node whose metadata disk hung was never replaced

**Found by** an independent test of storage faults.

**Symptom.** With its bodies on another disk, the node stayed `active, slow`, and its shards kept two working voters. After the loss of
another node it became the target of rebuilds. Those never ended, so `node drain` started no move either.

**Cause.** A liveness probe reported only the body disks, and only a target that is down gets replaced without a measured rate.

**Fix.** A node counts as down while a log sync has run for over 30 seconds. An idle log syncs every 30 seconds, because a node without
replicas otherwise has no sync that could hang. The probe's message is unchanged.

If all disks hang, the control group commits nothing, so no node becomes lost. A node needs `replace-after` in the map as down, and then another failed probe.

A timeout for targets that have not caught up was left out: a large snapshot or a slow source would restart the rebuild again and again.
A disk whose syncs end, however slowly, therefore still needed the operator.

**Cost.** One sync per 30 seconds on an idle node.

**Tests.** `TestVoterWhoseLogHangsIsReplaced`, `TestIdleNodeWhoseLogHangsIsNoRebuildTarget`, `TestHangOfEveryLogChangesNoMap`.

## Syncs that end, but slowly

**Found by** reading the limit above. A report waits one second for its replica to apply the log, so under write load a node with slower syncs is never current.
As a target it kept a rebuild, and with it every drain, from ending. Syncs of over 30 s made it go down and up, which restarted `replace-after`.

**Fix.** The node counts the time in which its latest or running sync has taken over half a second, minus the other time. At a minute it counts as down, if its peers also find it
slower than the others, and at zero it is up again. One hang adds at most 30 s, so a node still returns as soon as that ends.

| Option | Why not |
|---|---|
| A timeout for a target without progress | It leaves a slow voter, which no move can settle beside, and may blame the target for its leader. |
| A threshold of one second | That was the first version. In the simulation, a rebuild ended with syncs of 0.5 and 0.7 s, but not in 100 s with 0.84 and 0.96 s: a replica may need two. |
| Consecutive slow syncs | One fast sync of an empty batch would start the count again. |
| No comparison with the peers | Slow storage that all nodes share would mark every node as down. |

**Cost.** A node whose last sync was slow repeats it while idle. A disk that is slow only under load returns once it has lost its replicas, and then gets some again.

**Tests.** `TestRebuildTargetWhoseLogSyncsAreSlowIsReplaced`, `TestIdleNodeWhoseLogSyncsTakeAlmostASecondIsDown`, `TestSlowSyncsOfEveryLogMarkNoNodeAsDown`.
