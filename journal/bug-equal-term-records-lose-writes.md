# Equal term records ended the wait of restored voters

**Found by** an independent test of [the term history](bug-restore-before-a-move-splits-a-shard.md#second-fix-the-term-history), which introduced it. No release had it.

**Symptom.** Three voters were restored to before a move, acknowledged one PUT and were killed. They then started one by one after the later voters.
All three replicas were destroyed, the object got 404, and `status` said `HEALED`, in four of four runs.

**Cause.** A replica whose last record was in the other history did not wait for its silent voters. The records cover only applied entries, and entries are
applied without a sync, so the PUT was only in the logs. A leader that returns to a memory image also writes without a new record.

**Fix.** Records are only evidence of a difference. The replica waits for its silent voters whether or not they are equal.

| Option | Verdict |
|---|---|
| Wait only if the log has unapplied data in a later term | It misses the memory image. |
| Wait only if an entry with data follows the equal record | A voter that lagged is then destroyed, and its empty answer ends the wait of the two that have the write. |
| Also wait for lost voters, and despite an empty answer, if the other history lacks a logged entry | Not tried. It would close [a remaining case](bug-restore-before-a-move-splits-a-shard.md#what-remains). But the uncommitted entry of a crashed leader looks the same, so ordinary failures would need an operator. |

**Cost.** A node that returns after its replacement can again block rebuilds onto it while its former peers are off in maintenance. `status` names them, and
`node skip` ends the wait. `former_peers_in_maintenance_block_rebuild.py` shows it in some runs.

**Tests.** `TestRestoredVotersKeepAWriteThatIsOnlyInTheirLogs`, `TestRestoredVoterWithEqualRecordsKeepsItsWrites` and `TestFormerVoterNamesTheAwaitedNodes`.
They replace `TestFormerVoterIsReplacedWhileItsPeersAreSilent`, which required the unsafe behavior. The script that showed the bug passed in three of three runs.
