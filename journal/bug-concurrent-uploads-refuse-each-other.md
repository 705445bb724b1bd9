# Behind nginx, concurrent uploads of one key refused each other

**Found by** an independent test of the fix for [a close that nginx misses](bug-nginx-misses-a-close.md), which caused it.

**Symptom.** With peer traffic of 40 MB/s, ten boto3 clients each uploaded the same 40 MB to one key within 5 s. Seven failed after all retries.

**Cause.** The shard refused an old upload for any commit of its key since its client might have left. The refused clients retried together, and again only the first succeeded.

**Fix.** Two kinds of version refuse no upload:

- One whose PUT began before the client can have left. The two requests overlap, so either order is right. A multipart or imported version still counts from its commit.
- One with the same ETag, checksum and attributes, since nothing is undone. The same holds for a part.

If a slow PUT replaces a version that began later, the epoch keeps that version's time, as for a deletion. Otherwise it would stop refusing.

| Three processes, one run each | Succeed | Retries | Time |
|---|---|---|---|
| Before, same data | 3 of 10 | all that boto3 allows | 56 s |
| After, same data | 10 of 10 | 0 | 24 s |
| After, different data | 10 of 10 | 4 | 34 s |

| Option, judged by reading | Verdict |
|---|---|
| Only the test for equal data | Archives of parallel jobs usually differ. |
| Only the comparison of starts | Equal uploads that finish out of order would be sent again. |
| Answer 200 and discard the upload | A versioned bucket would lose an acknowledged version. A conditional one would succeed without effect. |

**What remains.** A connected client gets 503 if an upload of other data began later and committed first. The node cannot tell it from a client that has left.

**Tests.** `shard.TestUploadIsOvertakenOnlyByAPutThatBeganLater` and the others in its file. `shard.TestKnownIssueLaterUploadOfOtherDataRefusesAConnectedClient` is expected to fail.
