# The client of other stores dropped tags and changed headers

**Found by** an independent test of replication and imports.

| Input | Replication | Import |
|---|---|---|
| the tag `city=München` | arrived without any tag, and was `COMPLETED` | failed |
| `Expires: 0` | dropped it | failed |
| metadata in the form of RFC 2047 | | decoded it |
| the key of one space | | failed |
| no content type | became `application/octet-stream` | |

**Cause.** minio-go validates tags as ASCII, and its PUT discards that error with the header. It also parses and decodes the headers of a response.

**Fix.** HEAD, GET, PUT, the start of a multipart upload and the tagging requests use the project's own signer (`plain_request.go`). minio-go has no option for these headers.
It still selects the host and the region, lists, and sends parts.

**Test.** `TestOtherStoreKeepsTagsAndHeadersUnchanged`.
