# A copy or metadata update published a private object

Found by independent tests of access control and of the clients. `rclone sync` of a changed time, and the manual's command to undo an
overwrite, made a private object in a public bucket readable. Conversely, `s3cmd modify` hid an object that a policy made public.

## Cause

A copy had no ACL, as on AWS, but here an object without one follows its bucket. And GetObjectAcl gave one document for "private" and for
"follows the policy", which s3cmd wrote back.

## Fix

A copy of a private object is private unless it names `public-read`. From cluster version 3, that includes an upload with a part from a
private source, and a copy onto itself that races PutObjectAcl.

An object that only the policy makes public has a grant to `bucket-policy` beside that to all users, and writing both back leaves an object without an ACL of its own.

| Other option for s3cmd | Why not |
|---|---|
| Report only the grant to all users | `s3cmd mv` out of the public prefix would leave the object public. |
| Ignore a document that equals the present one | A request to hide the object would succeed without effect. |

## Tests

`s3api.TestCopyOfAPrivateObjectIsPrivateUnlessItIsPublished`, `TestMetadataUpdateKeepsAConcurrentPrivateACL`, `TestACLThatIsWrittenBackNeitherHidesNorPublishes`.
