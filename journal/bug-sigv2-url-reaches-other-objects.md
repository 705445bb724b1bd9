# A SigV2 URL reached other objects

Found by an independent test of access control. An application signed a user's file name, content type or upload ID with line feeds, by boto3's default SigV2. The user
then read, overwrote and deleted other keys, with an expiry of their choice. A second `Content-Type` was unsigned but stored.

## Cause

The string to sign joins unescaped values with line feeds. The server turned query parameters into headers without checking them, so the
signed lines could be moved into `content-type` or an `x-amz-*` parameter. It signed the first `Content-Type` and stored all.

## Fix

- A parameter that becomes a header has no control character and one value. No header that is not a list may be repeated.
- A signed parameter has no line feed, and no `&` that is followed by the name of another. Refusing every `&` would break file names.
- A SigV2 URL cannot copy or lock. A line feed in a signed checksum or metadata value gives exactly the string of a request with
  further headers, which no server can tell from an honest one. These are the headers that reach other data or cannot be undone.

Refusing SigV2 altogether would be simplest, but it is boto3's default. What no server can repair is in docs/s3.md, "Presigned URLs".

## Tests

`s3api.TestSigV2URLWithSignedLineFeedsReachesNoOtherObject`, `TestSigV2URLIsRefusedWhereItsSignatureIsAmbiguous`, and the seeded
`TestChangedPresignedUploadIsRefusedOrHasTheSignedEffect` and `TestChangedFormIsRefusedOrHasTheSignedEffect`.
