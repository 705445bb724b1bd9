# Three answers of MinIO were taken at face value

**Found by** an independent comparison of histories with odd keys, through boto3.

| Symptom | Cause | Fix |
|---|---|---|
| An import gave a noncurrent `null` version the tags of the current one, which a lifecycle rule may select. | HEAD omits the ID `null`, and the request for the tags used that empty ID. | It uses the listing's ID. |
| The key `/a` was `COMPLETED`, and was restored as `a`. `/.kavrel-replica` would have replaced the bucket's marker. | MinIO drops a leading slash. | Before such a write, a HEAD of `/.kavrel-replica` shows whether the store does. The version then fails. |
| Versions that were sent while the store's versioning was suspended replaced each other, and were `COMPLETED`. This one was found by reading. | The write failed for its lack of an ID, but the retry found the object. | An object without an ID counts as no copy. |

Refusing every leading slash was rejected, because AWS keeps it. A key of 500 bytes also pushed the cause out of the status, so the error now has 100 characters of a key.

**Tests.** `TestImportFromMinIOGivesANullVersionItsOwnTags` and `TestVersionThatMinIOWouldNotKeepIsNotCompleted`.
