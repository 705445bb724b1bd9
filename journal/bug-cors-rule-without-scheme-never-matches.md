# A CORS rule without a scheme, or with a list of headers, never matched

Found by an independent test of the clients. `app.example` and `Content-Type, Authorization` got 200, and every preflight 403.

## Cause

The check of an origin did not require a scheme, and header names had no check.

## Fix

Both are refused, as is non-ASCII text. A wildcard that can stand for the scheme stays valid, and so do `null` and `file://`.
Without `://`, a scheme or its beginning may precede the wildcard: `tauri*`, `com.example.app*` or `com.example.*`. `localhost*`, `app.*` and `10*` are refused.
Another host, as in `intranet*`, has the form of a scheme and is accepted. A list of well-known schemes was tried, and then any name without a dot;
independent tests showed that both refused working rules.
`https://app.example:443` matches the origin without the port, which is what browsers send.

## Tests

`s3api.TestCORSRuleThatMatchesNoRequestIsRefused`, `TestCORSOriginMatchesAsBrowsersSendIt`.
