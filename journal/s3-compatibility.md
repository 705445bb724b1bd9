# Real clients against the real cluster

## Problem

The front end had met only the Go SDK and minio-go, behind an in-memory backend. Ceph's s3-tests, seven more clients and
a browser were run against server processes. All timings below are from tmpfs and 16 cores shared with other work.

## Faults that only a real client showed

| Fault | Found by | Cause | Fix |
|---|---|---|---|
| s3fs showed every directory as empty | `ls` after a copy | `encoding/xml` writes `xmlns=""` on a child with an `XMLName` field if the parent has a namespace. The SDKs and all of s3-tests ignore namespaces. | The root declares its namespace as a plain attribute. Every raw response in the tests is checked. |
| Every `aws s3 cp` or `mv` of a small object between keys got 501 | AWS CLI 2.36 | It sends `x-amz-object-annotation-directive`, which the header allowlist lacked. | Accepted. The other request headers in boto3's model were compared with the allowlist too. |
| An object uploaded as `private` was public in a public bucket | s3-tests | The header was accepted and ignored. | A version has a private flag, which GET, HEAD and copy sources check. |
| boto3 returned a URL-encoded `Prefix` from ListObjects | s3-tests | It does not decode that one element, while the API says it is encoded. | The element is encoded only if decoding would change it or XML cannot hold it. |

The s3fs script first printed "ok": its reads by name worked, and only a file count of 0 in the output was wrong. The
allowlist will break again when a client adds a default header; running current clients in CI is the defence.

s3-tests went from 439 to 464 passes. Not all of that is the server's: the second run turned off boto3's CRT signer,
which raised errors in the client, and gave the `tenant` user a key that may create buckets.

Public objects in private buckets would pass about ten more cases. They were left out, because any key that can write
one prefix could then publish data, and every anonymous GET would cost a shard lookup.

The two cases with `Expect: 200` were left too. `net/http` answers 417 itself and has no option for it.
Avoiding that means parsing and rewriting every request below the server, above TLS, for a header that no tested client sends.

## Stalled requests

The test sends 1,000 requests that stall after 1 MiB to a gateway with `--memory 256MiB`. A third have XML bodies. The
gateway's own tests passed throughout, because they count only its budget.

| Step | Peak resident size | Another client's 9 MiB PUT |
|---|---|---|
| At first, HTTP | 466 MiB | 20 s for all its requests |
| Partial XML bodies share 16 MiB, HTTP | 253 MiB | 20 s |
| The same over HTTPS, which negotiated HTTP/2 | 1,142 MiB | 10 s |
| HTTP/2 off, and the heap limit 48 MiB below `--memory` | 211 MiB | 20 s |
| Newest chunk first for 3 s after an eviction | 205 MiB | 0.5 to 0.7 s |

`net/http` buffers an HTTP/2 connection's receive window, 1 MiB, while its handler waits for memory. A window of 64 KiB
would bound that, but would cap an upload at 64 KiB per round trip. With HTTP/1.1 the kernel holds the data and tunes
the window. The cost is that a browser fetches thumbnails over six connections. HTTP/2 was last served before 88b1e89.

A stalled upload looks like any other until it has held memory for the stall timeout, so a FIFO queue of them drained
at two or three per 250 ms, and a newcomer waited out the 10 s limit twice. Plain LIFO was not tried: under honest
overload it would time out requests that FIFO serves. An eviction is evidence of stalled clients, so only that switches
the order.

Partial XML bodies were first evicted in the order of their latest data. CI then failed once: the healthy client's
DeleteObjects, about 100 bytes, was evicted. While the node still reads the 333 large bodies, 16 MiB pass in milliseconds, so
a handler that is descheduled between its data and its end of file has the oldest body, and evicting it frees nothing.
Largest first would let many stalled bodies of moderate size block every large one. Now a body of up to 8 KiB is not
counted, and the others are evicted by size times stall length. Two unit tests fail with the old order.

## Pins and index reuse

A pin was a sequence, which derives from the log index. After a forced membership change, another object can get the
same index, and a running download would have continued with its chunks, each of which verifies.

- Adding the term or the membership generation is not enough, since the lost end of the log can hold any later value.
- Random content IDs need a collision check that also covers rows awaiting collection.
- Chosen: the pin carries the request ID of the command that committed the content, and one row per pinned version
  records it. An object of up to eight chunks has no pin and pays nothing.

Version IDs and the IDs of pending attempts can still be reused. An attempt is also matched by key and offset.

## The null version as a listing marker

The marker `null` lost its position when that version was deleted, which tools that empty a bucket do after each page.
The next marker is therefore the version's sequence, which needs no row. A client that builds its marker from the last
entry still sends `null`, and got the key's newer versions again.

A tombstone was first rejected for leaking a row per key. But a null version is the oldest of its key unless versioning
was suspended, and then nothing of the key follows it. So only a null version with older versions leaves a row, which
goes with the key's last version. Deleting that last version costs one more point lookup. A null version that is
replaced between two pages stays ambiguous, because the marker then names a version that exists.

## Slow copies

After 15 s a copy sends 200 and whitespace, to stay within a 30 s read timeout. With the interval set to 1 ms, the copies
of the AWS CLI, boto3, rclone and minio-go in `test/clients` all passed. The version ID is a header and was not known until
the commit, so such a response lacked it. These options were compared by reasoning:

| Option | Verdict |
|---|---|
| Interim 1xx responses, or a trailer | They depend on each client and proxy, and SDKs read the ID from the header. |
| No whitespace in buckets with versioning | A copy that outlasts the read timeout could never finish. |
| A version ID that the gateway chooses | The ID is no longer the position, so it needs an index and a tombstone for listing markers. |
| Reserve a sequence with a log entry before the header is sent | Chosen. It stores nothing, and a fast copy pays nothing. |

Versions are ordered by sequence, so the commit is refused if the key has gained a newer version since the reservation.
The commit has a random request ID, because a remembered result would name another version than the header. An SDK's retry
after a lost response therefore adds a second version. The whitespace ends before the commit starts, so no header can be
sent while the ID is undecided.

## Operation times

The last section has the tables. Nothing grew faster than its input. Load from other work dominated the large transfers: at
a load average of about 30 a 5 GiB PUT took 10.3 s, near the 0.59 GB/s of one core's MD5, and at about 200 it took 24 s.

- A page of 1,000 keys took 10 ms, most of it in `encoding/xml`. Writing the entries directly took
  `BenchmarkListObjectsV2` from 6.0 to 6.8 ms down to 1.3 to 1.4 ms, in three alternating runs. The end-to-end gain could
  not be separated from the changing load.
- Under callgrind, the front end's 4 KiB GET took 51,370 instructions before all these changes and 51,360 after, and its
  PUT 58,270 and 58,560.

Not fixed:

- A copy rewrites its data, 26 to 32 s for 5 GiB. Sharing chunks needs reference counts across shards.
- Until Pebble compacts, a listing steps over tombstones: 8 ms and 59 ms in two runs after deleting 100,000 versions.
- With a delimiter, every shard returns the same common prefixes, so such a page costs three to seven times a plain one.
- A range read fetches and verifies a whole chunk, 4 to 6 ms for 4 KiB.

## Operation times at commit 7af89b7

Three nodes with 24 shards and the client share 16 cores of an AMD EPYC, with all data on **tmpfs**. Other work kept the
machine's load average between 100 and 220, so these figures show how operations scale, not what the hardware can do.
Times under a second are medians of sequential requests, 21 for most rows; longer ones are single runs.

| Size | PutObject | GetObject | CopyObject |
|---|---|---|---|
| 0 | 1.2 ms | 1.0 ms | 2.6 ms |
| 4 KiB | 2.9 ms | 1.3 ms | 3.3 ms |
| 160 KiB | 3.7 ms | 0.8 ms | 4.6 ms |
| 4 MiB | 28 ms | 5.6 ms | 23 ms |
| 64 MiB | 283 ms | 45 ms | 354 ms |
| 5 GiB | 24 s | 5.9 s | 26 s |
| 10 GiB in 2,048 parts, 10 at a time | 30 s, and 27 ms to complete | 13 s | |

Up to 64 MiB, the repeated reads come from the gateway's cache.

| Input | Operation | Time |
|---|---|---|
| Small object | HeadObject, GetObjectAttributes, GetObjectTagging, GetObjectAcl | 0.3 to 1.1 ms |
| | DeleteObject, CreateMultipartUpload, a change of tags or ACL | 1.2 to 2.4 ms |
| Small bucket | HeadBucket, reading a setting | 0.1 to 1.2 ms |
| | CreateBucket | 4 ms |
| | DeleteBucket, PutBucketVersioning | 17 to 19 ms |
| | Any listing | 4 to 7 ms |
| 10 GiB object | HeadObject, DeleteObject | 1.0 ms, 1.7 ms |
| | GetObject of 4 KiB, uncached | 4.4 ms |
| 10,000 parts of 1 byte | All UploadPart requests, 16 at a time | 6.3 s |
| | ListParts, last page | 8.7 ms |
| | CompleteMultipartUpload, up to its refusal of the small parts | 104 ms |
| | AbortMultipartUpload | 38 ms |
| A million empty objects | All PutObject requests, 256 at a time | 172 s |
| | HeadObject | 1.0 ms |
| | ListObjects, 2 keys under a prefix | 6.6 ms |
| | ListObjectsV2, one page and all pages | 10 ms, 11 s |
| | ListObjectsV2, 1,000 common prefixes | 74 ms |
| | DeleteObjects of 1,000 keys | 42 ms |
| | ListObjectsV2, first page after deleting the first half | 38 ms |
| One key with 100,000 versions | All PutObject requests, 64 at a time | 28 s |
| | GetObject of the newest and of the oldest | 1.4 ms, 2.0 ms |
| | ListObjectsV2 | 13 ms |
| | ListObjectVersions, one page and all pages | 38 ms, 4.1 s |
| | Listing and deleting 1,000 versions | 97 ms |

Completing 10,000 parts takes the state machine 55 ms (`go test ./internal/shard -run XXX -bench Complete`).

One 5 GiB file with each client's default settings, against `kavrel dev --nodes 3` (512 MiB per node), on the same
cores at a load average of 70 to 90:

| Client | Upload | Download | Largest resident size of a node |
|---|---|---|---|
| `aws s3 cp` | 16 s | 18 s | 199 MiB |
| `rclone copyto` | 33 s | 16 s | 233 MiB |
