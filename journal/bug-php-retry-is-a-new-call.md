# A retry of the SDK for PHP was a new call

An audit of the journal found that the README's promise for the AWS SDKs did not hold for PHP: a late attempt could undo a newer write.

## Cause

Until version 3.391 that SDK sends `aws-sdk-invocation-id` and `aws-sdk-retry: RETRIES/DELAY`, where the others send `amz-sdk-invocation-id` and `amz-sdk-request`.
Its source showed that later versions use the common names. A search for the header showed that the SDK for Android uses the same two.

## Fix

Both pairs are read. Android's IDs are random UUIDs, so they count as unique. PHP's are `md5(uniqid(gethostname(), true))`, which forked workers might repeat within
one microsecond, so they follow the rule for [shared IDs](no-success-on-a-guess.md). The retry of a committed conditional or versioned write therefore gets 503. Neither SDK was run.

## Test

`s3api.TestRetryOfTheSDKsForPHPAndAndroidUndoesNoNewerWrite`
