# s3cmd turned a bucket's ACL into the object's own

Found by an independent test of the clients. `s3cmd mv` from a `public-read` bucket into a private one left the object public.
Conversely, `s3cmd modify` in a private bucket kept the object hidden once the bucket was public.

## Cause

GetObjectAcl gave an object that follows its bucket the document of one with its own ACL, and s3cmd wrote it back. Only a policy's grant was marked.

## Fix

Every object without its own ACL has one more grant, to `inherited-public` or `inherited-private`. With one marker for both,
`s3cmd setacl`, which adds or removes the grant to all users, would produce the other state's document and have no effect.
The private document still hides an object that is public, so that no copy is more visible than before.

The price is that `public-read` in a public bucket reads back with the marker, and that a new object's ACL has two grants where AWS has one.
`s3cmd setacl --acl-private` in a private bucket sends no change, so the server cannot give it an effect.

## Tests

`s3api.TestInheritedACLOfAPublicBucketEndsWithIt`, `TestInheritedACLOfAPrivateBucketEndsWithIt`.
