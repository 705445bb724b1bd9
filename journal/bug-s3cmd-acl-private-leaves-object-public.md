# `s3cmd --acl-private` left an object public

Found by an independent test of the clients. `setacl`, `put`, `cp` and `mv` exited with 0, and the manual's `mv --acl-private` even published a private object.

## Cause

`setacl` removes the grant to all users only if it finds one, and GetObjectAcl did not show that of a policy. The other commands send no ACL
for that option, because none means private on AWS.

## Fix

GetObjectAcl shows the grant, and a [copy of a private object is private](bug-copy-publishes-private-object.md).

`put --acl-private` sends the same bytes as a `put` without it, so no server can give them different effects. Making every object without
an ACL private would make a public bucket or policy useless, and on AWS a policy overrides that option too. The manual now gives the header
that works.

## Tests

`s3api.TestACLThatIsWrittenBackNeitherHidesNorPublishes`. The script that showed the bug still reports `put`.
