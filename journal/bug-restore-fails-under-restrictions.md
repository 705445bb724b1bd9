# A bucket's own restrictions refused its restore

**Found by** an independent test of the operator's tools. `cluster import` returns a bucket with its Denies, quota, public access block and object ownership, which the restore predated.

| The bucket had | The restore |
|---|---|
| any Deny | took the policy for public access, and did nothing |
| a Deny of uploads without the encryption header | copied 0 of 10 objects |
| a block or `BucketOwnerEnforced`, set after an object got `public-read` | aborted at that object |
| versioning and a quota | ran out of quota, because it copied each object onto itself |
| `STANDARD_IA` or the encryption flag | dropped both, with exit status 0 |

Reading the code added two: `BlockPublicPolicy` refused the saved policy, and a Deny of `GetObjectTagging` made `save-attributes` omit the tags silently.

**Cause.** A restriction applies to new requests, so a bucket can hold what it would now refuse. No order of ordinary requests returns that state while the restriction is in force.

| Option | Assessment |
|---|---|
| Lift the restrictions until the last step | They are off for every restored key and anonymous reader, during a restore of weeks and after a failed one. The quota needs the admin API, and the file would have to keep it. |
| Rewrite each Deny to exclude the root key | A statement may use that condition key already, or reach the size limit. It does nothing for the quota or the block. |
| Exempt the root key always | On AWS a Deny applies to it, and operators rely on that. |
| A header by which the root key exempts one request | Chosen: `X-Kavrel-Bypass`. The root key can remove each restriction anyway, and no state must be put back. |

rclone adds `--header` after signing, so the node cannot require a signature of it. It therefore ignores the header on presigned URLs and forms, whose holder could add it.
Someone who can alter a root request in transit, without TLS, can add it too. Other keys get no error for it, because rclone sends it to the remote as well.

`restore-attributes` bypasses only what the saved bucket had. It refuses a Deny that the file lacks, and bypasses the block and the ownership only if they equal the saved ones.
Otherwise it names each refused ACL and continues. The file's new fields are absent for a bucket of cluster version 4, so the previous release still reads its backup.

**Cost.** In a versioned bucket, correcting the class of an object from a file system leaves rclone's `STANDARD` version, which counts toward the quota.

**Tests.** `TestDocumentedRestorePassesTheRestrictionsOfItsBucket`, `TestRestoreBypassesNoRestrictionThatIsNewerThanItsFile` and `s3api.TestOnlyTheRootKeyBypassesTheRestrictionsThatItNames`.
