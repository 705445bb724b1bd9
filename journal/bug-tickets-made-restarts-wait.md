# Tickets made restarts without a reboot wait

**Found by** running the same scenarios before and after [tickets](clean-stop-witnesses.md). In each, B stops cleanly beside both other voters, keeps its marker, and starts while one voter is absent.
With the marker alone all three serve. The first two got 503 with tickets, and the third follows from their rule.

| After B's stop | Cause of the wait | Fix |
|---|---|---|
| All nodes stop in turn, and all but one start. | The witnesses had their tickets only in memory. | A ticket is a file in the witness's runtime directory, in the marker's format. A reboot or a copy invalidates it, and a restored disk does not reach it. |
| The remaining voter restarts cleanly. | It had a new lineage, so it did not count. | It counts if each start of B since the stop has matched the marker. |
| B redeems its tickets and crashes. | The tickets were bound to the process. | They are bound to the marker's series, which changes unless the disk matches the marker. |

The second fix is safe because a marker with any voter's record already excludes an earlier full check. The tickets exclude the only new kind of start.
Clusters of three nodes have no tickets, and a rolling restart beside a failed node never waited.

`test/startupmodel` has all three rules, and its witnesses now never lose a ticket. Its explorations with witnesses have 217,997, 219,662 and 3,143,850 states.
They cannot crash a voter after the restore of a pair, so only `scenarios.TestTicketsNeedAVoterThatWasNotRestored` shows that the marker of a start after a reboot must not count.

## What still waits

B needs both voters if most of its witnesses are down or have rebooted. Letting the marker replace the tickets of witnesses that have forgotten them is unsafe:
a copy of B's disk may have redeemed them on another machine and committed with C, while B's marker still matches and A has heard nothing.
