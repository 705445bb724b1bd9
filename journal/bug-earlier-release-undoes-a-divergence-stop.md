# Earlier releases undid parts of the stop for a divergence

**Found by** an audit of the rows and messages that cluster version 3 does not gate, and shown with 1d27b62 on three nodes under `hold-upgrade`.
Two nodes were restored from copies, and the third was skipped and returned later.

| Case | Symptom | Cause | Fix |
|---|---|---|---|
| The stopped nodes return to 1d27b62 and are upgraded again. | `status` reported only lost writes. The recovery ranked each group by its term, and discarded 40 objects to keep 12. | Each start of that release rewrites the check row without the newer flags. | A second row keeps the flags. It counts while the replica's ID and the end of its log are unchanged. |
| The survivor runs 1d27b62. | The cluster did not heal, and had 503 in three shards after a restart. | That survivor kept the members of the other history. It also reports no terms and stores no mark. | The plan is refused until that node is upgraded. It never keeps another member of a diverged group. |
| `cluster recover` is sent to a node of 1d27b62. | It chose each survivor by its term, and did not mention the second history. | That release knows no divergence. | A diverged replica accepts a forced membership only after a recovery has marked it. |

## Why these are not gated

The stop must outlast a restart at every version, or the next leader overwrites a history. Both releases keep a stopped group unavailable,
because they read `IsRolledBack`, and they ignore the second row. `admin.mark-source` goes only to a replica that reports a divergence, which neither release does.
After each recovery above, and after one at version 1, every node returned to the earlier release and `verify` passed.

## Limit

A leader of an earlier release compares no digests. In one run its two shards did not stop, and served the restored history.

## Tests

`multiraft.TestDivergenceSurvivesAReturnToAnEarlierRelease`, `health.TestRecoveryOfADivergedGroupRefusesAMemberOfAnEarlierRelease`,
`health.TestRecoveryOfADivergedGroupKeepsOnlyItsSurvivor`, `TestEarlierReleaseCannotRecoverADivergedGroup`.
