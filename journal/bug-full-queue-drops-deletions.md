# A full queue dropped deletions, whose versions then became public

**Found by** an independent review of the [failback's deletions](bug-failback-publishes-deleted-version.md), and listed as a known issue.

**Symptom.** A promoted site deleted 601 versions with a queue of 1 MiB, and set a public policy. After the failback, the first site served the last one without a signature. Any replication did the same after a long outage.

**Cause.** A scan finds every change but a deletion, and the queue dropped those beyond its limit, because every queue must be bounded.

**Fix.** The bound need not be a number of bytes. A full queue defers each new version to a scan, so the destination cannot have it, and its deletion needs no event. Its row now says so.
Every other deletion is queued. Those are at most the versions that existed when the queue filled, and each event is smaller than the rows that it replaces.
The excess does not count toward the limit that all queues share, so a live webhook keeps its room. The separate share of deletions, the gap `overflow` of a replication, and its metric and alert are gone.

Another S3 store orders versions by their arrival, and gets a key's newest version again after a deletion. That choice now skips unqueued versions, which can vanish without an event.

| Option | Verdict |
|---|---|
| Defer grants after a gap | Only delays the disclosure, and every key of that site still reads the version. |
| Let a scan delete what the source lacks | An absence may be a loss (I13). |
| Queue every deletion | A job that writes and deletes temporary objects would fill the volume during an outage. |
| Refuse the deletion | No outage of the second site may refuse a write. |

**Cost.** While the destination is down, the deletion of a replicated version frees about 100 bytes and its key less, also beyond `feed-limit`. A deferred version has up to 7 more bytes.

**Tests.** `TestFailbackSendsTheDeletionsThatExceedItsQueue`, `shard.TestFullQueueKeepsEachDeletionThatTheDestinationNeeds` and `shard.TestNewestVersionOfAKeyOmitsUnqueuedOnes`.
`shard.TestDestinationHasWhatTheQueueReportsAsComplete` no longer allows any dropped deletion.
