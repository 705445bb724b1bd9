# `cluster recover` rolled the cluster map back

**Found by** an independent test of the operator's tools.

**Symptom.** One control voter was stopped while nodes joined or buckets changed, and the other two were then lost. After
`cluster recover`, the new nodes discarded their metadata and a third of the objects got 404. A private bucket was public, a deleted
lifecycle rule was back, and a recreated bucket was empty, although every running node had the newer map. `cluster import` restored
none of this, and said that the cluster had every bucket.

**Cause.** The survivor's log alone decided the map, and a version gap made that map supersede the newer copies. A node that a
map lacked took itself for a pruned one. The import compared names only.

**Fix.**

- The command first fetches the newest map of all members, seeds and unknown nodes that have connected, and plans from it.
  Every copy of the map is committed, so the newest is safe to use.
- The chosen node replays its log on a private state machine. It keeps the result only if the log leads through that map.
  Otherwise the log is behind or ends with replaced entries, and the map itself becomes the state.
- A node that a recovered map lacks registers again with its ID and its replicas. A recovered map prunes no record, so a node that a
  recovery removed is never taken for such a node.
- The plan names the map version and the absent nodes that may have a newer one. It also names absent voters that joined after the
  survivor's last entry.
- The import lists every bucket, key, setting and placement that differs, and says what it does with each.

**Cost.** Each call waits up to 3 s longer for silent nodes. The other surviving control replicas are rebuilt from a snapshot. If the
log is not used, the records of bucket calls are dropped, so a client's retry across the recovery runs again. A recovered cluster keeps
about 100 bytes for each gone node. A node that was pruned before a recovery and starts after it rejoins instead of being emptied; the groups
destroy its replicas as usual.

**Options.** A log command that replaces the map would need cluster version 3, and the survivor's own version may be lower. Letting the import
overwrite existing buckets would make an old export a second way to revert a setting.

**Tests.** `TestRecoveryFromALaggingControlVoterKeepsTheNewestMap`, `TestNodeThatARecoveredMapLacksKeepsItsMetadata`,
`control.TestRecoveryKeepsALogOnlyIfItLeadsThroughTheNewestMap`, `TestImportReportsAnotherBucketOfTheSameName`.
`control.TestRecoveredControlGroupSupersedesNewerMaps` expected the rollback while a running node had the newer map; that node is now stopped.
