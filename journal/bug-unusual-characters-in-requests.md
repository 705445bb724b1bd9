# A tab, a control character or a final backslash got a wrong answer

Leads of an independent test of the clients.

| Symptom | Cause | Fix | Test in `s3api` |
|---|---|---|---|
| Metadata with a tab got 403 from the Go SDK. | It collapses only spaces in a signed value, while botocore and minio-go collapse tabs too. | Both forms are verified. A wrong signature costs four computations instead of two. | `TestHeaderWithATabIsSignedInEitherForm` |
| The responses of a multipart upload or form, and errors, had U+FFFD for a control character in `Key`. | XML 1.0 cannot represent one, and `encoding/xml` replaces it. | `Key` is empty, so it names no other object. | `TestResponseNamesNoOtherKeyThanItsRequest` |
| A browser's file name that ends in a backslash got 400. | The backslash escaped the closing quote. | It is literal if the header is otherwise invalid. | `TestFormKeepsTheBackslashOfAFileName` |

A character reference, as in listings, was rejected for `Key`: a conforming parser refuses the document, so the upload would fail.

## Not changed

f128536 and 1d27b62 refuse these too, without an effect:

- rclone with a key for the prefix `u1/` asks whether `u1` is an object, which is outside that scope. `bucket/u1/` works.
- `s3cmd expire --expiry-date=2030-01-01` sends no time or zone. `2030-01-01T00:00:00Z` works.
- `aws s3 ls --bucket-region`, a multipart copy with `--copy-props all`, and minio-go's `WithMetadata` need features that Kavrel lacks.
