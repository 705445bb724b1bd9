# A log from before an upgrade was listed as unproven

**Found by** an independent test of the operator's tools, in seven of seven runs.

**Symptom.** A node was absent during an upgrade from 0.1.0 or 0.2.0, was replaced, and returned. `unproven list` named old puts and deletes of keys that had changed since,
and they blocked its drain. Repeating them would have reverted current objects.

**Cause.** Those releases recorded neither terms nor epochs, so [the comparison](unproven-entries.md) found no common record, and took the whole log as unproven.

**Fix.** A replica stores the index at which its records begin, and sends it in a comparison. Without a recovery, the former replica's entries from before the upgrade
count as proven up to that index. Their release would have discarded them without any comparison.

| Option | Verdict |
|---|---|
| Count all entries from before the upgrade | If the other voters were restored and then upgraded, the former replica has the only record of the later writes. The index keeps those. |
| Record the term in which the records begin | Replicas receive the new version at different indexes, and different records of one term stop a shard. |

**Still open.** That first term is settled only by its first epoch record, within a minute. The writes of a replica that fails before it look like those of restored voters, and are listed if their keys have changed.

**Tests.** `TestEntriesFromBeforeAnUpgradeAreProven`, `TestEntriesBeyondThoseOfTheUpgradedHistoryAreUnproven`, and the expected failure `TestKnownIssueWritesJustAfterAnUpgradeAreUnproven`.
