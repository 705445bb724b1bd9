# `aws s3 sync` missed an edit that was made during a multipart upload

Found by an independent test of the clients. The second sync exited with 0, and the bucket kept the old bytes.

## Cause

`Last-Modified` was the completion, so the edited file was older than its object. AWS uses the initiation.

## Fix

From cluster version 3, such a version is dated at its initiation, but in [a second of its own](bug-overlapping-uploads-get-wrong-dates.md). Its row also
keeps the completion, from which expiry and the previous version's noncurrent days count. Retention already counted from the entry's time.
A date condition compares with the completion too, unless it is the version's own `Last-Modified`; otherwise a client that looked during
the upload would get 304 for good.

The shard's latest deleted date, which bounds other writes, cannot bound this one: on a busy shard it is always about now.

## Tests

`shard.TestMultipartVersionIsDatedAtItsInitiationFromVersion3`,
`TestRetentionAndExpiryCountFromTheCompletion`, `s3api.TestDateConditionsSeeTheCompletionOfAMultipartUpload`.
