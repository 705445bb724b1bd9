# s3cmd published a copy that it had made private

Found by an independent test of the S3 fixes. The [fix for `s3cmd modify`](bug-copy-publishes-private-object.md) caused it.

## Cause

s3cmd copies with the user's `x-amz-acl: private` and then writes the source's ACL. The grants of a policy removed the object's own ACL.

## Fix

Those grants change nothing. For an object with its own ACL they get 501, after which s3cmd continues.

In a `public-read` bucket the source's ACL is the plain `public-read`, and writing it is a request to publish, as on AWS. Marking it like the
policy's was tried and dropped: an ACL would no longer read back as it was written. The manual names both s3cmd options.
A [later fix](bug-s3cmd-stores-inherited-acl.md) marks it after all.

## Tests

`s3api.TestACLOfASourceThatFollowsItsBucketPublishesNoPrivateCopy`.
