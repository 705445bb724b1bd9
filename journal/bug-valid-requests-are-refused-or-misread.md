# Valid requests were refused or misread

Independent tests of the clients and a reading of the limits found these. Each takes only plain use.

| Request | Cause | Fix |
|---|---|---|
| A completion of over 7,142 parts with four empty checksum elements got `MalformedXML`. | The limit allowed five elements a part. | 16 a part, and 8 MiB |
| 1,000 escaped keys, 1,000 long lifecycle rules and 50 long tags got `EntityTooLarge`. | The limits were sized for usual documents. | 8 MiB, 2 MiB and 256 KiB. The budgets of all documents and of the cluster map are unchanged. |
| `Range: bytes=-100` of an empty object got 416. | The last byte preceded the first. | 200 without bytes, as for any suffix that exceeds its object |
| A presigned PUT of the JavaScript SDK v2 with an ACL, metadata or tags got 403 from a browser. | That SDK signs each as a header and as a parameter, and the verification preceded the hoisting. | A signed header that is absent is taken from the query first. The signature covers that value twice. |
| `x-amz-checksum-crc32=AAAAAA==` in a URL was always ignored. | The JavaScript SDK 3 adds it to every presigned upload. | It is ignored only beside `x-amz-sdk-checksum-algorithm=CRC32`, which that SDK adds too. |
| A pipelined upload stored `Pragma: no-cache` as `Cache-Control`. | net/http adds that header, and the scan of the raw header misses what it has read ahead. | Such an upload gets 503 and a closed connection, so its retry is scanned. |
| The repeated result of a copy lacked `x-amz-copy-source-version-id` and `x-amz-expiration`. | The call's record had neither. | From cluster version 5 it has the source's version. The expiry is read from the copy. A call with a shared ID names the version that its own attempt has read, which has the same data. |

Calls with a shared ID still get no source version, since two of them may have read different ones.
A signer that names both checksum parameters on purpose makes the SDK's URL byte for byte, so no fix can verify that one.

## Tests

`s3api.TestLargestRequestsOfS3FitTheLimitsOnXML`, `TestSuffixOfAnEmptyObjectIsEmpty`, `TestPresignedURLSuppliesTheHeadersThatItSigns`,
`TestRepeatedCopyHasTheHeadersOfTheFirst`, `TestChecksumOfAnEmptyBodyInAURLIsVerifiedUnlessAnSDKAddedIt` and `TestPipelinedUploadStoresNoPragma`
