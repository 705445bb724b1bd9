# A SigV2 URL for a bucket's ACL could set a public policy

Found by an independent test of the clients. The holder of a URL for PutBucketAcl appended `&x-kavrel-policy`, and sent a policy as the body. No release has that parameter.

## Cause

The parameter selects an operation, but SigV2 signs only subresources, and it was not one.

## Fix

It is a subresource, so adding it breaks the signature. The only other extension in a query, `x-kavrel-acl`, adds a response header to a read and stays unsigned.

## Test

`s3api.TestSigV2URLForABucketACLSetsNoPolicy`.
