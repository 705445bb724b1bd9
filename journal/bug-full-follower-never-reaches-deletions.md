# A follower with a full metadata volume never reached later deletions

**Found by** a review of [full volumes](full-volumes.md). It is partly fixed.

**Symptom.** Without [another target](bug-full-metadata-volume-keeps-replicas.md), as with three nodes, the follower stayed behind even after
every object was deleted. On a volume of 64 MiB it could also exit.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The log before the deletions does not fit, and a critical node refused every snapshot. | It takes one of up to 75% of the state and log that it replaces, while a quarter of the ballast's size stays usable. The old state remains until the new one is complete. |
| Raft asks for a snapshot only after a truncation. | The leader offers one to a critical follower that has lagged for 5 s without progress. No message changed. |
| A snapshot left the old log until the next truncation. | The installation deletes it. |
| A compaction without space kept its partial output during its delay of 2 s, and so nearly always. | The delay precedes the next compaction instead. |
| Six memtables of 4.8 MiB exceeded a ballast of 8 MiB. | A memtable has at most 1/64 of the volume, which matters below 512 MiB. |
| With that alone the node still exited: it left the critical level at the same threshold, and got a burst of entries. | The level ends at three quarters of the ballast. |
| Two of three further runs exited all the same. One shard's snapshot ended the level, and the other's log arrived before a measurement showed it. | A follower also refuses new data while four times the entries of the last 1 to 2 s exceed its space above the critical level. |

With 7,000 objects of 7 KB of metadata on 64 MiB, the cluster then healed 3 to 26 s after their deletion, in four of four runs.

**Cost.** A snapshot that does not fit is repeated after 5 s to 2 minutes, and wastes repair bandwidth up to the size of the ballast.
A follower with little space takes new data at no more than an eighth to a quarter of that space per second.

**Still open.** The new state must fit beside the old one, in about a quarter of the ballast and so in at most 256 MiB. Otherwise the follower
would have to discard its replica first, while its other replicas and its compactions compete for the freed space. A recovery uses that state
if the other two voters are lost, and with one lost, more space would no longer restore the majority. So that was not built.
A build whose follower accepted every entry did not heal. A node still exits if another program takes its ballast.

**Tests.** `TestFollowerWithACriticalMetadataVolumeCatchesUpAfterDeletions`, `freespace.TestLevelsOfASmallVolumeLeaveSpaceForFlushes`,
`freespace.TestFailedCompactionReleasesItsOutputWithoutDelay`, `freespace.TestBurstOfEntriesIsRefusedBeforeAMeasurementShowsIt`. `full_metadata_volume_never_catches_up.py` now deletes 70% of the objects, and is expected to fail.
