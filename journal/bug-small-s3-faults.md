# Five small faults of the S3 API

Found by independent tests of the clients and of access control. Each is in the table.

## Cause

| Symptom | Cause |
|---|---|
| Equal concurrent CreateBucket calls got 409 | The loser did not compare the winner's settings. |
| `${filename}` was stored literally in metadata | Only the key was expanded. |
| A retention into the year 10000 broke boto3's GET and the backup | The year was checked before the conversion to UTC. |
| 600 lifecycle rules got `EntityTooLarge` | The limit of 64 KiB contradicted that of 1,000 rules. |
| A CORS origin with spaces or a final slash never matched | It was compared as typed. |

## Fix

The loser compares; every field is expanded, by at most 64 KiB; a later date is refused, and a stored one reads as the end of 9999; a
lifecycle may have 256 KiB; origins are trimmed when they are compared, and one with a path is refused.

## Tests

`s3api.TestCreateBucketThatLosesARaceComparesTheSettings`, `TestFormHonoursConditionsAndExpandsTheFileName`, `TestRetentionDateCanBeReadBack`,
`TestLargestNumberOfLifecycleRulesIsAccepted`, `TestCORSOriginMatchesAsTypedOrIsRefused`.
