# `s3cmd mv` published objects during a rolling upgrade

Found by an independent test of mixed releases. With one of three nodes upgraded, a move from a private bucket into a public one left 10 of 30 objects public.

## Cause

GetObjectAcl named the `inherited-*` grantees at every cluster version. A node of 1d27b62 answers 501 to that document, and s3cmd ignores a 501 after a copy.

## Fix

Below cluster version 3, GetObjectAcl returns the document of 1d27b62. Until then, an ACL that is written back becomes the object's own, as in that release.

## Test

`s3api.TestObjectACLHasNoInheritedGranteeBeforeVersion3`.
