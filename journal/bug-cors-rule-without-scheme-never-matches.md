# A CORS rule without a scheme, or with a list of headers, never matched

Found by an independent test of the clients. `app.example` and `Content-Type, Authorization` got 200, and every preflight 403.

## Cause

The check of an origin did not require a scheme, and header names had no check.

## Fix

Both are refused, as is non-ASCII text. A wildcard that can stand for the scheme stays valid, and so does one word other than `localhost`, such as `null`.

## Tests

`s3api.TestCORSRuleThatMatchesNoRequestIsRefused`.
