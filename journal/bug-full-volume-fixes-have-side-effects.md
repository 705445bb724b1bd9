# Two fixes for full metadata volumes have side effects

**Found by** an independent test of those fixes. Both are open, and no fix was tried yet. The causes are read from the code.

| Symptom | Runs; control | Cause | Possible fix |
|---|---|---|---|
| One shard that does not fit keeps its node critical with 54 of 64 MiB free, and five small shards stay at two copies. | 2 of 2; 0 of 1 | Since 47b289d, a failed snapshot of one group sets the level of the node, and each retry renews it. | Let the entry filter use the measured level. |

**Tests,** in `test/knownissues`: `oversized_shard_keeps_node_critical.py`.
