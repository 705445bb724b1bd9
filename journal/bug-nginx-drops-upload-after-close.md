# nginx dropped a complete upload whose client had closed

## Problem

A node stores a complete PUT after its client has closed the connection, as `ffmpeg -method PUT` needs. That had been tested only
against a node. Through `deploy/nginx.conf` and nginx 1.22, such uploads were still dropped, and a client that does not read the response never learns it.

Each cell counts the stored objects of 40 presigned uploads: 10 each with a full and a half close, with `Content-Length` and chunked.

| Body | nginx's default | `proxy_ignore_client_abort on` |
|---|---|---|
| 0, 100 and 100,000 bytes | 0 each | 40 each |
| 5 MB | 40 | 40 |

The large uploads survived, presumably because nginx had forwarded them before it saw the end of the stream. So a test with a video segment would pass, and the playlist would be lost.

## Decision

The file sets the directive. Two costs were expected and did not appear:

- A truncated body, with a length or chunked, is still not stored.
- nginx does not fetch the rest of an aborted download. Of 100 and 200 MiB the node sent 3.6 and 0.4 MiB, against 4.0 and 0.1 MiB without the directive.

One cost follows from the configuration and was not measured. If a node never answers, nginx now repeats a small write on the next node after its client has left.
That write had an unknown outcome anyway, and its proxy ID keeps it from a second effect.

## Test

`process.TestUploadThroughNginxSurvivesAHalfCloseOnlyIfComplete`
