# Checks of cluster version 3 on the real programs

Independent tests, each with its own load generator and checker, on one 32-core machine that other work saturated. None checked a latency bound.
The bugs that they found have their own files.

## Histories

| Commit | Nodes | Operations | Faults | Result |
|---|---|---|---|---|
| 36bcd0e | 1 to 7, in 14 runs | 959,433, with 27,005 multipart completions and 19,705 copies | 664 kills, power cuts, partitions, frozen or full volumes, wrong clocks, wipes, old images, rotted or torn files, clones and membership changes | Linearizable. 113,264 versions were read back, and rules in days expired exactly the expected 58,840. |
| 6632e2c | six configurations | 246,662 | the same kinds, in shorter runs | No violation. |
| 7fb8931 to c90181b | 90 with 720 shards, in four runs | 167,569, and 113,501 PUTs of new keys, at about 200 requests/s | kills, pauses, partitions, power cuts, drains, removals, and wipes of nodes and of zones | Linearizable, and all PUTs were read back. `verify` found no bad copy among 426,308. [One relay](bug-relay-never-changes.md) caused 503. |

The first checker caught 120 of 121 injected stale reads; the miss was not examined. One run got 507 while a volume was full and another node was down.
On 90 nodes, one run had seven leader changes 20 to 53 s after its links returned, which a repetition did not have.

## Procedures

At 36bcd0e, under load and with every key read back, these procedures of the manual held both whole and interrupted: one wrong replica, a write-off, that of an interrupted
write of 1d27b62, a slow node, slow repair, low metadata volumes, a lost majority, a backup and restore, and upgrades with a return from both releases.
The systemd unit's command line and signals were run, but not under systemd.

These failed, and were fixed: [three different states](bug-mismatch-procedure-never-ends.md), a mismatch with an absent intact voter, and a majority of critical metadata volumes.
