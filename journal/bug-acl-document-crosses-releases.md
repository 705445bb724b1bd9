# An ACL that one release returned meant something else to the other

## Problem

s3cmd's `cp`, `mv`, `modify` and `setacl` read an object's ACL and write it back. During a rolling upgrade, a load balancer can give the
two requests to different releases. The grantee `inherited-private` had been [deleted](bucket-acl-allows-listing.md) at once, and not with cluster version 4.
With boto3 on one node of each release, for an object without an ACL in a private bucket:

| Read from | Written to | Result |
|---|---|---|
| 0.3.0 | 0.4.0 | 501. s3cmd continues after that code, so its copy under a public prefix would stay public, where either release alone makes it private. |
| 0.4.0 | 0.3.0 | The object got the ACL `private`, and so was excluded from every later policy. |

The upgrade tests compare what each node returns, and write no answer of one node to another. Adding the grantees had caused [the same bug](bug-inherited-grantees-precede-their-version.md) one release earlier.

## Fix

Below version 4, a node returns the grantee as 0.3.0 does. It accepts the grantee at every version, and ignores it: the owner's document already has its meaning.
Accepting alone would have fixed only the first row.

## What else was compared

- 19,032 requests against each release: 13 kinds of caller, four kinds of bucket, each object ACL, and every operation but POST forms, preflights and the completion of an upload. The answers differ only as
  follows from storing `public-read`.
- 339 anonymous reads and listings on three nodes stayed the same through a held upgrade, a return to 0.3.0 and the rise to version 4.

## Test

`s3api.TestObjectACLDocumentIsExchangedWithVersion3`
