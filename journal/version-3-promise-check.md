# Checks of cluster version 3 on the real programs

Independent tests, each with its own load generator and checker, on one 32-core machine that other work saturated. None checked a latency bound.
The bugs that they found have their own files.

## Histories

| Commit | Nodes | Operations | Faults | Result |
|---|---|---|---|---|
| 36bcd0e | 1 to 7, in 14 runs | 959,433, with 27,005 multipart completions and 19,705 copies | 664 kills, power cuts, partitions, frozen or full volumes, wrong clocks, wipes, old images, rotted or torn files, clones and membership changes | Linearizable. 113,264 versions were read back, and rules in days expired exactly the expected 58,840. |
| 6632e2c | six configurations | 246,662 | the same kinds, in shorter runs | No violation. |
| 349032a, b83cfe5 | 3 to 9, in six runs | 1,022,023 | 135 faults | Linearizable. The checker caught all 300 injected stale reads. |
| 7fb8931 to c90181b | 90 with 720 shards, in four runs | 167,569, and 113,501 PUTs of new keys, at about 200 requests/s | kills, pauses, partitions, power cuts, drains, removals, and wipes of nodes and of zones | Linearizable, and all PUTs were read back. `verify` found no bad copy among 426,308. [One relay](bug-relay-never-changes.md) caused 503. |
| e5432b0 | 3 and 6, in four runs | 423,060 | 122, of 29 kinds | Linearizable. One broken download was not traced. |
| e5432b0 | 90 with 720 shards, in two runs | 73,928 | 81 pauses, kills, partitions, wipes, restores and changes of address | Linearizable, and `verify` was clean. 158 answers were 503, on saturated cores; they were not traced one by one. |

The first checker caught 120 of 121 injected stale reads; the miss was not examined. One run got 507 while a volume was full and another node was down.
On 90 nodes, one run had seven leader changes 20 to 53 s after its links returned, which a repetition did not have.

## Procedures

At 36bcd0e, under load and with every key read back, these procedures of the manual held both whole and interrupted: one wrong replica, a write-off, that of an interrupted
write of 1d27b62, a slow node, slow repair, low metadata volumes, a lost majority, a backup and restore, and upgrades with a return from both releases.
The systemd unit's command line and signals were run, but not under systemd.

These failed, and were fixed: [three different states](bug-mismatch-procedure-never-ends.md), a mismatch with an absent intact voter, and a majority of critical metadata volumes.
At 349032a, three different states lost nothing in 11 runs. With all metadata volumes critical, reads, restarts, enlarging and adding nodes worked, but
[deletes ended the nodes](bug-bulk-deletes-exhaust-full-volumes.md).

At e5432b0, a fresh clone followed the quick start, the installation without systemd and the procedures in 30 runs, nine of them interrupted. All 38,569 keys were read back.
The procedure for a slow node was not run, because the machine has no queueing discipline for delays.

## Reproductions of the known bugs

At 4fec9d3, 90 of the 106 original scripts held. Seven show open bugs. Nine depend on earlier commands or log lines, or ask for more than the promise; their adapted copies held.

At e5432b0, with a load average of 300 on 32 cores, two more failed. A cluster with many shards elected no leaders in time. The other lost 12 of 40 objects to a mistyped
lifecycle filter. It stops the first release with SIGTERM, and a new leader of that release applies the rule. Stopping one such node lost objects before any upgrade in two of
two runs, while six of six runs with SIGKILL held under the same load.
