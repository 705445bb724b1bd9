# What a console login may do

## Problem

A login was a cookie of 12 hours that showed only the cluster's state. With browsing, the same cookie would read every object.

## The cookie could be stolen

Browsers send a cookie to every port of its host, and an uploaded page runs on the S3 port. `HttpOnly` and `SameSite=Strict` looked sufficient. They were not:
the error `SignatureDoesNotMatch` repeats the canonical request, so the page named `cookie` as a signed header of a request for `/console/key` and read the session from the answer.
It needs only an access key's ID, which its own presigned URL has. `TestPageOnTheS3PortCannotUseTheConsoleSession` did that in Chromium.
The error now omits the canonical request if the request has a cookie. Any other server on the host still receives the cookie, so it must not grant more than before.

| Option | Verdict |
|---|---|
| The cookie, with a check of `Origin` | Rejected: whoever has the cookie needs no browser. |
| Ask for the root key at each action | Rejected: a login by link exists so that the browser never has it. |
| A second token in `localStorage`, sent as a header | Chosen. Storage belongs to one port, and a header cannot be sent across origins without CORS. |

The token lasts 30 minutes and is not renewed, so a page left on a wall shows the state for 12 hours and can do nothing else.
It is issued and accepted only over TLS or loopback, and not to a page that a local proxy serves over plain HTTP.

## Content

| Option | Verdict |
|---|---|
| Presigned URLs of the S3 address | Rejected: the node does not know the address under which the browser reaches S3, and the URL would outlast a logout. |
| Fetch with the header, and show a `blob:` URL | Rejected: a video would have to fit in memory, and a blob has the console's origin. |
| A URL with an HMAC under the token, which also needs the cookie | Chosen. Images, players and downloads send no header. |

- Every response is an attachment with `sandbox` and `nosniff`, and its type comes from a fixed list. Media elements ignore the disposition, so previews need no exception.
- SVG is shown as text. In an `img` it would run no script, but its type would then be the only active one on the list.
- The URL includes the ETag. Otherwise a player's ranges could come from two objects, because a null version can be overwritten.
- Keys travel in JSON or in a query, never in a path, where the browser would resolve `..` and the router would merge `//`.

## Actions

`addRoute` gives eight operations a second route under `/console/`, so the timeout, the checks and the audit record are the command's own code.
Offering every operation was rejected: `cluster export` would hand all secrets to a page, and `console/link` would renew a login without the root key.
The list does not make the token harmless, since it can create a key for every bucket. The audit log names the root key that signed the request for the link.

At first only the form limited a new key. A test with a plain HTTP client sent `configure`, `publish` and `replicate` with a login's token, and received a permanent key
that could make any bucket public. The node now accepts only the form's fields, so a later option of `key create` is refused by default.
Refusing the known options by name was rejected for that reason. `TestConsoleRefusesKeysWithRightsThatItsFormLacks` gets "created" without the check.

The command line had no deletion of a bucket, so `bucket delete` was added with it. A dialog cannot be cancelled while it waits, because the answer may hold a secret that is shown once.
The form for a key needs `*` for all buckets, as an empty field would otherwise give the widest scope.
