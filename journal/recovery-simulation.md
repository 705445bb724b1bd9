# Random schedules for recoveries, and four bugs around them

## Problem

No random schedule ran `cluster recover`, so recovery IDs and exclusions had only the sequences that their author had thought of.

| Option | Verdict |
|---|---|
| One more fault in `TestSchedules` | Its models allow no loss, and its checks assume one history. A recovery beside other faults legitimately breaks both, so they would have had to be weakened for all schedules. |
| Schedules of their own, on the same hosts and faults | Chosen. The model keeps one expected answer for each object, key and bucket, and forgets only what the manual lets a recovery lose. |

## Bugs

| Symptom | How it was known | Fix |
|---|---|---|
| After a mistaken recovery, a node that had been down and reached only the excluded voters answered 503. Its `status` named no cause, and its dry run said that there was nothing to recover. | 3 of the first 200 schedules never healed. | The plan includes the control group if any of its voters answers as excluded, and `status` says so. |
| The return from a mistaken recovery excluded nodes that had answered it. The control leader had never met the recovered node, and kept committing with its excluded followers after the plan was made. Asked itself, it found nothing to recover. | 2 of 400 schedules | The command first stops such a group and plans again, and `status` names the excluded nodes. Letting the nodes take the recovered map anyway would have dropped acknowledged changes. |
| A recovery deleted an acknowledged object. Its shard continued the history that had removed a lifecycle rule, and the map continued the other, which had a bucket more. | Reading the list of merged restrictions; a scenario then gave 404. | A rule that the discarded map lacks is disabled. |
| `cluster import --restore-keys all` of a discarded map undid the kept history's revocations, although the recovery had just merged them. | Following the manual. Two tests relied on it. | `all` omits a key with a tombstone. Naming the key still restores it. |

Without a record of the fork's version, a rule that the kept history added looks like one that the other removed. Both are disabled, since the plan names the rule and enabling it
takes one request, whereas an expired object cannot return. Deleting the rule instead would have lost its text.

## Wrong guesses

- One schedule lost a write. Its node had an older map, and so had taken the mistaken recovery; the return to the other history discards that side. The manual now says which nodes to stop, and to export their map first.
- A removed node seemed to serve on. At version 3 a recovery of shards has no ID, so the node exits after each start, and the check had sampled it in between.

## Tests

`TestRecoverySchedules`, `TestNodeThatFollowsExcludedVotersCanRecoverTheirHistory`, `TestRecoveryOfExcludedVotersKeepsTheChangesOfTheirLeader`, `TestRecoveryKeepsTheRemovalOfALifecycleRule`, `TestImportRestoresARevokedKeyOnlyIfItIsNamed`.
