# The S3 front end

## Problem

The S3 layer must accept the wire forms of every common client, must never run a request as a different operation than
the one that was meant, and must leave nearly all of the 1.5 CPU-ms per PUT to replication.

## Refusing what is not understood

A router that looks for known subresources and otherwise runs the default operation turns `DELETE /b/k?future` into a
delete. The same holds inside XML: a lifecycle filter with an unknown element would become a filter that matches
everything. So all three inputs are allowlists: query parameters per route, `x-amz-*` headers, and XML elements.

The cost is that harmless unknown input is refused too. Two exceptions were made: parameters that start with `x-`, and
parameters with a value on GetObject and HeadObject, which web pages use against caches. The header list is global and
not per operation, because a header that one operation honours asks for nothing unsafe on another.

SigV2 signs only a fixed list of subresources, and the traditional list lacks `retention`, `legal-hold` and `attributes`.
The holder of a presigned PUT could append `?legal-hold` and run another operation, so they are in our list. A test
appends every object selector in the route table to a presigned URL.

## The backend interface

One method per S3 operation would have mirrored the shard's commands in about 25 more types. The interface passes the
shard's own `Command` and `Query` instead, and has nine methods. Copies are built above it from `Download`, a pipe and
`Upload`; this costs one memory copy and one goroutine per copy, and keeps copy logic out of the gateway. The tests run
the real state machine behind an in-memory backend, so they need no second implementation of S3 semantics.

The first draft of a copy onto itself fell back to a full copy when the version changed under it, and that copy had no
condition. It could have brought back data that a concurrent upload had replaced, as a side effect of setting a
modification time. Now the fallback is conditional on the source's ETag, and a lost race is a 503.

The first draft of the request ID covered the access key, operation, key and invocation ID. A client that reused an
invocation ID for two DeleteObjects bodies would have got the first result for the second, so the body's MD5 is included.

## Cost

`go test -bench . ./internal/s3api ./internal/sigv4` on an AMD EPYC with 32 shared cores at a load average of about 22,
three runs each. The backend and the socket are stubs, so this excludes `net/http`, system calls and the MD5.

| Request | Time | Allocations |
|---|---|---|
| SigV4 parse and verify alone | 2.6 to 2.8 µs | 0 |
| GET, 4 KiB or 256 KiB | 6.1 to 7.0 µs | 7 |
| PUT 4 KiB, unsigned payload | 8.5 to 9.1 µs | 7 |
| PUT 256 KiB, unsigned payload | 13.0 to 13.4 µs | 7 |
| PUT 4 KiB, SHA-256 and CRC32 | 13.8 to 14.4 µs | 12 |
| PUT 256 KiB, SHA-256 and CRC32 | 248 to 266 µs | 12 |

Verification allocates nothing because the signing key is cached, the canonical request is built on the stack, and HMAC
is two calls of `sha256.Sum256`. The gains of these three were not measured separately. The fixed cost is under 1% of
the budget, so tuning stopped there. What remains is the SHA-256 that a client signs, which cannot be skipped.

Not tried: `net/http` sends a response larger than its 4 KiB buffer with at least two writes. A connection wrapper could
join them with `writev`. It is worth measuring if small GETs turn out to be bound by system calls.
