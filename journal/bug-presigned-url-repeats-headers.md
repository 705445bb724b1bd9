# A presigned PUT of the JavaScript SDK v2 got 501

**Found by** an independent test of the clients, with `getSignedUrl('putObject', {ContentType})` of `aws-sdk` 2.1693.

**Cause.** That SDK repeats headers in the query, and only boto3's lower-case `content-type` and `content-md5` were known.

**Options.** Ignoring the parameters would let a URL's holder choose the type, because with SigV4 that SDK signs it only in the query. Applying all of them would give an effect
to those that SigV2 does not sign.

**Fix.** Such a parameter is accepted if the request has a header with the same value. A missing header is taken from the query only where the signature then covers it:
`Content-Type`, and with SigV2 `Content-MD5`.

**Cost.** An upload that sends another `Content-Type` than its URL names is refused.

**Test.** `s3api.TestPresignedURLRepeatsHeadersInItsQuery`.
