# A node that missed a change to private dropped the ACL `public-read`

Found by an independent test of the clients. The PUT got 200, also from a key without `--publish`, and its object was not public.

## Cause

The ACL is not stored if the bucket makes the key public. The gateway repeated that command under the newer record of the bucket.

## Fix

Such a command is marked, and gets 503 once its bucket no longer makes the key public. The retry is authorized anew. That covers PUT, POST, copies,
CreateMultipartUpload and PutObjectAcl. Writes without the ACL continue.

## Tests

`scenarios.TestPublicReadPutIsRefusedIfItsBucketBecomesPrivate`.
