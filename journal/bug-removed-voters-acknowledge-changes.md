# Removed voters still acknowledged changes

**Found by** a developer's check of [their refusal](bug-removed-voters-form-a-second-cluster.md), in simulation.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A PUT right after a restart got 200. | The map was checked only at admission, before the node had seen the later one. | The check is repeated before a write is acknowledged. | `TestRemovedVotersRefuseWritesWhileTheRecoveredGroupHasNoLeader` |
| They created a key after they had seen the later map. | Only S3 requests were refused. Usually a later node stops their control group, but not one that never polls them. | No command of such a node is acknowledged. It may still take effect in that branch. | `TestRemovedVotersAcknowledgeNoMapChangeAfterSeeingTheRecovery` |
| They kept running after a recovery during a partition. | Each side had a control leader, so neither polled the other. | At cluster version 3, each control voter asks each member that was down for its map. | `TestRemovedVotersWithTheirOwnLeaderExitWhenAPartitionEnds` |

**Cost.** One call from each control voter to a node that returns, at most one per second. Asking random members instead gave an idle cluster handshakes, which `TestRequestCostIsIndependentOfClusterSize` refuses.

## What remains

Removed voters serve until they have reached a node with the later map, and again after a restart. So does a gateway that follows them, even if they refuse.
`TestKnownIssueRemovedVotersServeWhileNoLaterNodeAnswers` shows the first case. Two voters that never see that map cannot tell their removal from the failure of the third, so no fix exists for it.

The refusal is not persisted. That would cover only a restart before any later node answers. If those nodes are lost for good, no leader could end the refusal, and
`cluster recover` does nothing while the own control group runs, so the only way out would be to wipe the last copies.
