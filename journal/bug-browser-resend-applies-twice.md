# A request that a browser resent took effect twice

Found by an independent test of the [fix for the CRT client](bug-crt-retry-applies-twice.md). The AWS SDK for JavaScript ran in Chromium, the response to
its PUT or DELETE was lost, and another client overwrote the key. A second copy destroyed that write. 1d27b62 has the fault, and f128536 does not.

## Cause

Chromium resends a request that fails on a reused connection, with the same invocation ID and `attempt=1`. A repeated number starts a new call.

## Fix

A request whose `User-Agent` starts with `Mozilla/` counts as one without an attempt number. A page does not fork, so it repeats no invocation ID.
`Sec-Fetch-Mode` was not used, because browsers omit it over plain HTTP.

## Cost and limits

Those of the CRT client apply. Another HTTP library that resends requests below an SDK, under another `User-Agent`, is not recognized.

## Test

`s3api.TestRequestThatABrowserResendsIsARetry`. The case that showed the bug passes in Chromium.
