# A move deleted the chunks of a running upload

**Symptom.** An upload got 503 once, while its shard split twice and all three voters were drained. The splits were the first suspect.

**Trial.** Twelve uploads paused after three quarters of their bodies, with zero to two splits, with and without the drains, and at three rates.
All twelve failed in each of the three runs with drains and a fast client, also without a split. The other fifteen runs had no failure.

**Cause.** A gateway commits the references of stored chunks in batches, within 3 s, and has released their memory by then. A move copies only referenced bodies.
A small shard leaves all three nodes in less than 3 s, and they delete their bodies. The commit was refused for its receipts, and no node had the chunks to send again.
Splits only make shards small. Nothing acknowledged was lost.

| Option | Result |
|---|---|
| Keep the bodies at the gateway until the commit | Up to 3 s of every upload in memory. |
| A former replica keeps the bodies of open epochs | It has no log to tell when they close, and a drain would take five minutes longer. |
| Commit every chunk at once | One commit for each chunk of every large upload. |
| Do so only while the shard moves, and wake at each new map | Chosen. The map announces a move before the first membership change. |

A gateway that is paused or cut off for the whole move can still lose its chunks, and answers 503.

**Test.** `TestUploadOutlastsTheDrainOfAllItsVoters`.
