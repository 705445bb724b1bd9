# A replicated deletion hid another object with the same key and version ID

**Found by** an independent review of the failback's deletions, with clusters of real processes.

**Symptom.** Two buckets with content of their own were joined by `replication approve`. One deleted its versions, and up to 40 of 40 different objects of the other got 404, to be destroyed after the undelete period.
`verify` named none. It took no fault, and showed in a failback and in an ordinary replication.

**Cause.** A version ID derives from the log index, so two new clusters with the same writes assign equal IDs. An addition compared the content and failed with `VersionConflict`, but a deletion had only the key and the ID.
The tombstone of an unreplicated deletion had the same mistake: it refused any version with its ID.

**Fix.** A deletion's event, request, log entry and tombstone carry a 64-bit digest of what an addition compares: the kind, size, ETag and checksum. Other content stays, and `verify` lists it as `extra`. All of these exist only in cluster version 5.

| Option | Verdict |
|---|---|
| A random sequence base for each bucket | Existing versions keep their IDs, and the high bits are the terms. |
| Compare the date too | An addition takes equal content with another date as the same version, so its deletion would then hide nothing, and a later policy could publish it. |
| Send the ETag and the checksum | About 60 bytes more in each event, so a queue would drop deletions earlier. |

**Cost.** 12 bytes for each queued deletion. Two versions with the same key, ID and content still count as one, as do two delete markers with the same key and ID.

**Tests.** `TestReplicatedDeletionKeepsOtherContentWithItsVersionID` and `shard.TestUnreplicatedDeletionRefusesNoOtherContentWithItsSequence`.
Two older tests of tombstones sent a version with the deleted one's ID and another ETag. They now send the deleted version, with the same expectations.
