# A bucket's ACL allows only listing

## Problem

The bucket ACL `public-read` let everyone read every object without an ACL of its own. s3cmd sends no ACL for `--acl-private`, because
that is AWS's default, so it published the object. And `public-read` on an object of a public bucket was accepted but not stored. Six
earlier fixes (`bug-s3cmd-*`, `bug-stale-node-drops-public-read`, `bug-recreated-bucket-drops-public-read`, `bug-bucket-owner-acl-hides-object`)
had each patched one consequence.

## Converting the buckets that are public

The upgrade must publish and hide nothing.

| Option | Result |
|---|---|
| Rewrite each such bucket to a policy | The bucket may have a policy already, which the client expects back as sent. A tool that manages the policy would delete the grant, and the ACL `private` would no longer end it. |
| Give each object `public-read` | Time proportional to the objects. The ACL `private` on the bucket would hide nothing, and new uploads would turn private. |
| Set a new "grant" field when the version rises | Needs a migration in apply, in the import, in the merge of two histories and in the reader of backups. |
| **Leave the old field its meaning, and give the new ACL a new field** | No migration. Old maps, log entries and backup files mean what they meant. |

So `IsPublicRead` is the converted grant, and `IsPublicList` the ACL. Setting `public-read` again keeps the grant, because tools apply an unchanged
ACL at every run. A restore must name the exact state, which `public-read` cannot, hence the canned ACLs `public-list` and `public-read-objects`. They are
values of `x-amz-acl` and not a new header, so that every signature and the ID of a call cover them. `public-list` is refused at version 3: as `public-read`
there, it would publish a restored bucket.

An import of a cluster export has always restored buckets as private, and still does.

## What is left of the inherited grantees

The first plan deleted both, so that an object without an ACL shows only its owner, as on AWS. That loses a protection. `s3cmd setacl --acl-private` sends nothing unless it sees a grant
to all users, so it could no longer hide an object that a policy or the converted grant publishes. Showing that grant without a marker is worse:
`s3cmd cp`, `mv` and `modify` write the document back, and would store `public-read` on objects that should follow their bucket.
So `inherited-public` stays for exactly those objects.

`inherited-private` is deleted ([from version 4](bug-acl-document-crosses-releases.md)), and the owner's document takes its meaning: it ends public access, and otherwise changes nothing. As the canned
ACL `private`, it would exclude every copy that s3cmd makes from a later policy.

## Cost

A key without `--publish` that sends `public-read` to a public bucket now gets 403. Accepting it without storing it was the second bug.
Under a policy or the converted grant, `s3cmd put --acl-private` still stores a public object, as it does under a policy on AWS.
No fix is possible for the converted grant either. s3cmd 2.3 tests only whether its option is public, so `put` and `put --acl-private` send the same request.
Ending the grant for new uploads would hide those of every application that relies on it.

## Tests

`clients.TestS3cmdPublishesOnlyWhatItIsToldTo`, `TestS3cmdKeepsTheAccessOfObjectsThatFollowTheirBucket`, `TestRestoreOfAFileFromVersion3PublishesTheSameObjects`,
`s3api.TestPublicBucketOfVersion3KeepsItsGrantUntilItsACLIsReplaced`, and the upgrade tests of `test/process`, which read a public bucket of each release.
