# A conditional multipart upload or form overwrote the object

Found by an independent test of the clients. `s3cmd put --add-header=If-None-Match:*` overwrote an object once the file was large enough for parts.
A POST form, DeleteObjects, DeleteObjectTagging and GetObjectAttributes ignored conditions too.

## Cause

Headers were checked against one list for all operations, and each handler read those that it knew.

## Fix

One table, `headerRules`, says which operations each header applies to, and all others answer 501. CreateMultipartUpload checks its
condition, stores it with the upload and checks it again at the completion. That changes a log entry and a row, so it needs cluster
version 3 and gets 501 before. A form takes the conditions as fields or headers.

A copy still accepts metadata with the directive `COPY`, which rclone and the AWS CLI send and AWS ignores too. Two older tests sent user
metadata on operations that store none, only to have a header to sign or to pad. They now use another header, or none.

## Tests

`s3api.TestHeaderIsRefusedIfEmptyRepeatedOrOnAnotherOperation`, `TestConditionOfAMultipartUploadHoldsAtItsCompletion`,
`TestFormHonoursConditionsAndExpandsTheFileName`.
