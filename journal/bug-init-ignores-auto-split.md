# `cluster init` ignored `--auto-split`, and a removed node advised deleting its bodies

Both were **found by** reading, and shown by an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside a node of 0.4.0, `cluster init --auto-split on` succeeded and left the setting off. | The first map had version 4, which has no such setting. | The command is refused before any node accepts a map. Completing an earlier init with another setting is reported as with another shard count. | `TestAutoSplitIsRefusedBesideAnEarlierRelease` |
| A removed node said to start it "with an empty data directory". | The default body directory is inside that one. | It says to rename `metadata` and keep the rest. | none: only the text changed |
