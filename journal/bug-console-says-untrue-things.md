# The console and the status said untrue things

Found by an independent test with a browser.

## Cause and fix

| Symptom | Cause | Fix |
|---|---|---|
| "Lost chunks 0" with every replica of a shard wiped | Only replicas count lost chunks. | The loss is "unknown" if no replica of a shard answers, or its majority is gone. |
| "Start the absent nodes" while all answered | A wiped voter counted as absent. | If the silent nodes cannot restore a majority, the next step is `cluster recover --dry-run`. |
| "Free for uploads" was three times what fits | It was the raw sum. | It allows for each copy, in different zones or nodes. |
| `dev` counted its disk six times | Device numbers were compared within a node. | A file system's ID includes the machine's boot ID. |
| A rebuild was announced without a control majority, and "being rebuilt" during a stall | The next step came from the map alone. | It depends on the control leader and the stall, which also withdraws the estimate. |
| A lookup said "healed" above three corrupt copies | The shard's health preceded the check. | The checked copies lower it, in `object locate` too. |
| A result stayed after its shard failed | Nothing updated it. | It has its time, and a new fault of the shard removes it. |
| A failed logout showed nothing, and the login page said that a restarted node did not answer | Polls and logouts shared one message, which scrolled out of view and survived a 401. | Each has its own, in the fixed header. |

A wiped shard stays UNAVAILABLE rather than LOST, because a start with a wrong `--data-dir` looks the same and can be undone.

## Tests

In Chromium: `operations.TestConsoleDoesNotDenyTheLossOfAWipedShard`, `TestConsoleLookupShowsCorruptionAndEndsWhenTheShardFails` and
`TestConsoleShowsAFailedLogoutAndNoErrorAfterARestart`. Also `health.TestUploadSpaceAllowsForEveryCopyAndForSharedFileSystems`,
`TestNoRebuildIsAnnouncedWithoutControlLeaderOrDuringAStall` and `TestCheckedCopiesDetermineTheHealth`.
