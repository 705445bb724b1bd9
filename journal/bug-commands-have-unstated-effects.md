# Commands had effects and results that they did not state

**Found by** independent tests of the operator's tools and of storage faults, and by a check of reported faults.

| Symptom | Cause | Fix |
|---|---|---|
| Importing an older export ended `hold-upgrade`, which cannot be undone. | The import replaced all settings and named none. | It keeps `hold-upgrade`. It lists each other setting with both values, each moved shard, and the lifecycle rules that return with a bucket. |
| `object write-off` broke the download of another, overwritten object. | It opens up to five epochs at once to collect the lost chunk, and all garbage of the shard is due by epoch. | From cluster version 3 on, garbage is due by a count that excludes those epochs. The prompt names the remaining effect, a 503 for uploads in progress. |
| `node remove` through the removed node reported a failure. | The node refuses the map that removes it, and closed its admin address immediately. | That refusal counts as the confirmation, and a removed node gives its admin requests 3 s. |

The prompt of `node remove --force` now names what the flag accepts.

**Options.** A write-off that opens no epoch would have no side effect, but its shard would stay LOST for five more minutes.

**Cost.** One more field in a shard's state row, present only after a write-off.

**Remaining.** Below cluster version 3, a write-off entry must keep its earlier effect. The prompt then says that downloads may break.

**Tests.** `TestImportReportsEachSettingAndKeepsTheUpgradeHold`, `shard.TestWriteOffKeepsOtherRemovedVersionsForTheirWholeRetention`,
`TestNodeReportsItsOwnRemovalAsASuccess`.
