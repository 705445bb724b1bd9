# Valid requests failed behind nginx

Found by an independent test of the clients. Behind `deploy/nginx.conf`, every read of an object with 3,800 bytes of metadata got 502, and an upload
that outlasted its signature got 403 at its end.

## Cause

nginx keeps a response's headers in 4 KiB by default. It also buffered each upload, so the node checked the signature's time only after the last byte.

## Fix

The header buffer has 128 KiB, and uploads are streamed. nginx cannot repeat a streamed upload, which [a rolling restart relied on](restarts.md#nginx). So
a stopping node now closes no connection that may carry a new request:

1. A socket filter drops new handshakes until the accept queue is empty. Only then is the listener closed.
2. Each response closes its connection. An idle one stays open until it has been idle for 2 s, and nginx stops using it after 1 s.

In 24 restarts under 16 uploaders without retries, 1 of 16,225 PUTs got 502 without those steps, and none of 15,550 with them.

A stop takes up to 2 s longer, and a client that connects during step 1 is refused only after a second. As without a proxy, an upload now fails if its
node crashes, or stops and the upload needs over 20 s more. SDKs retry that.

| Option | Why not |
|---|---|
| nginx sends the request's start time | Any holder of an expired URL could send that header. |
| Stream only large or presigned uploads | It needs the same stop, and a small upload can be slow too. |

A wrong guess: the filter first failed with `EOPNOTSUPP`, because Go listens with Multipath TCP by default.

## Tests

`process.TestNginxServesTheLargestMetadata`, `process.TestUploadThroughNginxOutlastsItsSignature`,
`s3api.TestStoppingServerAnswersARequestOnARecentlyUsedConnection` and `s3api.TestBlockedListenerKeepsItsQueueAndEstablishesNoConnection`.
