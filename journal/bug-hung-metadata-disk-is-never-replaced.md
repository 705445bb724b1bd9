# A node whose metadata disk hung was never replaced

**Found by** an independent test of storage faults.

**Symptom.** With its bodies on another disk, the node stayed `active, slow`, and its shards kept two working voters. After the loss of
another node it became the target of rebuilds. Those never ended, so `node drain` started no move either.

**Cause.** A liveness probe reported only the body disks, and only a target that is down gets replaced without a measured rate.

**Fix.** A node counts as down while a log sync has run for over 30 seconds. An idle log syncs every 30 seconds, because a node without
replicas otherwise has no sync that could hang. The probe's message is unchanged.

If all disks hang, the control group commits nothing, so no node becomes lost. A node needs `replace-after` in the map as down, and then another failed probe.

A timeout for targets that have not caught up was left out: a large snapshot or a slow source would restart the rebuild again and again.
A disk whose syncs end, however slowly, therefore still needs the operator.

**Cost.** One sync per 30 seconds on an idle node.

**Tests.** `TestVoterWhoseLogHangsIsReplaced`, `TestIdleNodeWhoseLogHangsIsNoRebuildTarget`, `TestHangOfEveryLogChangesNoMap`.
