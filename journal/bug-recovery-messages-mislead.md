# Three messages about a recovery misled the operator

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `status` called the intact metadata of a replaced incarnation damaged, and advised checking the disk and the memory. | It counted all quarantine files alike. | The name of an intact file has a prefix, so a report opens no file. Those files have their own warning, `former_metadata_kept`. | `TestIntactMetadataOfAReplacedIncarnationIsNotCalledDamaged` |
| A plan named a node by its ID. | Names came from the map, which a new incarnation cannot join without the control group. | A node lists its quarantined replicas with its name. | `TestRecoveryPlanNamesANodeThatHasNotJoined` |
| The loser of two concurrent recoveries blamed the release. | Every error of the control group's recovery had that hint. | Only an unknown method has it. A used generation points to another recovery. | `TestLoserOfConcurrentRecoveriesNamesTheOtherRecovery` |
