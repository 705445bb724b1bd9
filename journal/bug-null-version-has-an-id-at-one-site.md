# A replica had two null versions of a key

**Found by** an independent test of three sites, with real processes. The fix that [keeps a destination's own null version](bug-null-version-hides-destinations-own.md) had made the state ordinary.

**Symptom.** A version had an ID at the source and was `null` at the replica, and the source had a newer null version. The replication stalled until the next write to the shard.
Then the replica lacked the older version although `replication wait` exited with 0, and after `verify` it listed two null versions, in 3 of 3 runs.

**Cause.** A stored row never took the ID of the incoming state. A hidden row returned with its own flag, although the incoming flag had decided whether to replace the null version.
A replaced null version also got its successor's stamp, so its own state with an ID counted as late.

**Fix.** A visible null version takes an incoming ID, and a hidden one returns with the incoming flag. A replaced null version keeps its stamp.
An import without `--update` reaches the same code, because it finds no version under that ID, so its command now says that the stored tags, lock and ACL stay.

| Option | Verdict |
|---|---|
| Also make a visible version `null` if the source has it so | It would end an ID that clients know, and hide the replica's newer null version. |
| Keep the successor's stamp in a second field, against a late call | While the successor exists, its own stamp refuses that call. To pass, the call must outlast a removed replication, an overwrite, a new replication and a deletion. |

**Cost.** One flag in the command of an import.

**Tests.** `shard.TestReplicaTakesTheVersionIDsOfANewSourceInAnyOrder`, `shard.TestHiddenVersionReturnsWithTheIDThatItsSourceSends` and `shard.TestOperatorsImportGivesANullVersionItsIDAndReplicatesThat`.
