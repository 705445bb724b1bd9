# Three clients had harmless headers refused

Found by an independent test of the S3 fixes.

## Cause

- minio-go's `Core` repeats an upload's options at its completion, which the new check of headers refused.
- `s3cmd modify` sends back `x-amz-tagging-count` and `x-amz-expiration` from a response.
- rclone's SigV2 date ends in `UTC`.

## Fix

A completion may repeat attributes and is refused if they differ. The comparison needs cluster version 3; before, they are ignored as
in that version's release. The two response headers and the date are accepted.

The same test had a `--no-delete` key copy an object onto itself with an expiring tag. That creates the key's own version, as a PUT would, and the
earlier version stays. The manual's sentence was made exact.

## Tests

`s3api.TestCompletionMayRepeatButNotChangeTheAttributes`, `TestCopyAcceptsHeadersAsClientsSendThem`.
