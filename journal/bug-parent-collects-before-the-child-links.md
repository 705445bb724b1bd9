# A parent deleted garbage that its child had not linked

**Found by** repeating CI's seeds: seed 196 failed 5 of 102 runs with `chunk ... of shard 5 has 1 copies, of which 1 are assumed`.

## Cause

Both sides of a split keep all garbage rows, with their chunks. The parent waited to collect them only until the child served. With a voter down, the child's
other voters had not linked the bodies 600 ms later, when the parent collected the rows that its previous split had left. The child then referred to chunks without any copy,
until it collected them too. No object was affected, but those chunks counted as missing.

## Fix

| Option | Verdict |
|---|---|
| Exempt garbage from the simulation's check | It would hide the false count of missing chunks. |
| Wait until the split has finished | A voter that is down would keep deletions from freeing space. |
| Link each released body into the local child first | A child replica that lags does not know yet what it needs. |
| Wait until the split has finished, or for one whole epoch after the child began to serve | Chosen. The seed passed 150 of 150 runs. |

A voter that takes over a minute to link still misses such garbage, until the child collects it.

## Tests

`TestParentKeepsGarbageWhileItsChildLinksIt`.
