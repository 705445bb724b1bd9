# The application example, and a walk through the manual

## Problem

The manual described scoped keys, presigned URLs, CORS and public access separately. Their plain combination is unsafe: a presigned PUT
can be repeated until it expires, with any size, so a user can replace an upload after the backend has checked it.

## Options

| Option | Result |
|---|---|
| Sign only the key | The holder chooses the size and type, and can overwrite. |
| A key with `--no-delete` | It prevents the overwrite only without versioning, bounds no size, and the backend could not delete either. Not tried. |
| Sign `Content-Type`, `Content-Length` and `If-None-Match: *` | Chosen. Another type or size gets 403, and a second upload 412. A form takes the same condition as a field. The cost is a 412 for the retry of a lost response. |

For multipart uploads, the backend takes the parts from ListParts and compares their total size, so the client reports no ETags.

The nginx cache drops the query and `Authorization`, because a cached answer to a signed request would be served to anyone.
It ignores `X-Accel-Buffering: no`, which nodes send for responses over 128 MiB and which would disable caching. The test has no object that large.

`TestDocumentedApplication` extracts the page's code blocks, so the page cannot differ from what is tested.

## The walk

These worked as written, on three and four processes behind `deploy/nginx.conf`: installation without systemd, keys, maintenance, the drain of a disk and of a node,
a wipe, a lost majority, and a backup with its restore into a new cluster. `kavrel dev` did too.

Every error found had one cause: the default `--repair-rate` had risen from 400 MiB/s to 2 GiB/s, and four pages had not followed.
The procedure for slow repair set 1 GiB/s, which had become a reduction. `TestManualNamesEveryServerFlagAndSetting` checked only the flags' names,
and now checks their defaults too.

`wait-healed --moves` showed no running move for 28 s after a node was added, which looked like a stall. A wipe had just healed, and balancing waits 30 s after a rebuild.
