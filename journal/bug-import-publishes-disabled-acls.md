# An import published objects whose ACLs were disabled

**Found by** an independent test of replication and imports. An object had an old `public-read` ACL under `IgnorePublicAcls` or `BucketOwnerEnforced`.
Its imported copy could be read without a key, even in a bucket with `BlockPublicAcls`.

**Cause.** The export sent the stored ACL without the setting that disables it, and the importer checked no setting of its own bucket.

**Fix.** The export sends the effective ACL. Copying the setting was rejected: it does not help an existing bucket, and would change the access to that bucket's other objects.
A version that would become public under `BlockPublicAcls` or `BucketOwnerEnforced` fails with its key, as a client's write does. Clearing its ACL would be a silent loss.
The check is the write's authorizer, so it also sees a setting that changes during the import.

**Test.** `TestImportPublishesNoBlockedACL`.
