# A leader counted the acknowledgement of entries that it lacked

**Found by** an independent test of the replication protocol.

**Symptom.** Two of three nodes were restored unnoticed, and the third returned. `wait-healed` succeeded. Later PUTs got 200
although only the leader had their entries, and were lost when it crashed.

**Cause.** Raft answers an append that begins below the follower's commit index with that index, and compares nothing. The
leader took the answer as a match, even beyond the end of its own log.

**Fix.** Each acknowledgement carries the term and a CRC of the entry at its index, in a field that earlier releases ignore.
If the index is beyond the leader's log or the digest differs, the leader records a divergence and steps down before Raft sees
the message. Its probes stop the other members. Nothing is overwritten, `status` reports `diverged`, and `cluster recover`
continues from the member with the highest applied index and rebuilds all others.

**Cost.** 14 bytes in each acknowledgement, and one CRC of an entry on each side. Neither was timed. If `node skip` has lost
writes and the skipped node returns with them, the group now stops until `cluster recover`.

| Option | Verdict |
|---|---|
| Compare only the index | It misses a restored leader whose log has grown past the intact voter's. |
| Compare terms | A restored majority repeats terms, so equal terms and indexes can name different entries. |
| Mark only the leader as rolled back | The other restored voter is elected, catches it up, and the cycle repeats. |
| Prefer the longest log in the recovery | The restored leader has the higher term after one election. |

**Limit.** A leader that has truncated its log past the intact voter's index, 8,192 entries later, has nothing to compare and sends a snapshot.

**A trap.** A follower can replace an entry for a new leader before it has sent its acknowledgement to the previous one.
A digest of the new entry would stop a healthy group, so an acknowledgement of an earlier term has none.

**Tests.** `multiraft.TestGroupStopsWhenAVoterHasEntriesThatItsLeaderLacks`, `TestDivergedGroupStopsUntilItIsRecovered`. The
original trigger, a file copy of the marker, is [noticed now](bug-restored-marker-passes-as-current.md), so both restore memory images.

The script that showed the bug waits for a leader among the two restored nodes, so its set-up now fails. A copy that starts the third node
without that wait passes: the 200 writes before the restore and the 10 after it survive.
