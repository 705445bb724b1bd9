# The CRT client could not download, or upload parts with a full-object checksum

Found by an independent test of the clients, with the AWS CLI and s3transfer.

| Symptom | Cause | Fix |
|---|---|---|
| Every download got 501. Both releases served it, without a checksum. | aws-c-s3 sends `x-amz-checksum-mode: enabled`, and the check of header values compared with case. | The value matches in any case, and the response has the checksum. `DISABLED` is accepted again. |
| A multipart upload with a precomputed CRC got 501, or 400 from 1d27b62. | It sends `x-amz-checksum-type: full_object`. | The same. |
| An empty object got `InvalidRange` with `response_checksum_validation = when_required`. | It starts with a range, and reads `ActualObjectSize` from the 416 body. | The body has that element and `RangeRequested`. |

Of the other enumerated headers whose check is new, the algorithms and booleans already matched in any case, and both releases compared the rest with case.
The headers are not rewritten to upper case, because the key of a call covers the checksum type as it was sent, also in 1d27b62.

## Tests

`s3api.TestChecksumModeAndTypeMatchInAnyCase`, `TestInvalidRangeErrorHasTheObjectSize` and `clients.TestAWSCLIWithTheCRTClient`.
