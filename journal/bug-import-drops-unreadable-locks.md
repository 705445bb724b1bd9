# An import dropped the locks that its key could not read

**Found by** an independent test of replication and imports. With a key that lacked `s3:GetObjectRetention` and `s3:GetObjectLegalHold`, a version in compliance mode
arrived from MinIO without a lock, and the command exited with 0.

**Cause.** The lock came from HEAD, which omits those headers for such a key. The count of tags is omitted in the same way, and decided whether tags were read.

**Fix.** In a bucket with object lock, each part that HEAD lacks is asked for, and a refusal fails the version. Tags are always asked for.
One probe for the whole bucket was rejected, because a policy may differ by prefix.

**Cost.** A version from another store takes three requests instead of two, and up to five in a bucket with object lock.

**Test.** `TestImportFailsForAKeyThatMayNotReadLocksOrTags`.
