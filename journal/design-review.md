# Design review

The packages were written in parallel, so the question was what exists twice, what is never called, and whether the
imports still point one way. The tools were `golang.org/x/tools/cmd/deadcode`, a search for repeated runs of lines, and
a list of function names that occur in more than one package.

## Paths

| Operation | Packages, in order |
|---|---|
| PUT | `s3api`, `gateway`, `replica`, `chunkstore`; then `gateway`, `replica`, `multiraft`, `shard` |
| GET | `s3api`, `gateway`, `replica`, `shard`; then `replica` and `chunkstore` unless the chunk is cached |
| Repair | `replica` applies a reference, `repair` records and fetches its body, `chunkstore` stores it |

No import pointed upwards. `test/architecture` now reads the table in `docs/architecture.md` and checks every import
against it. A second list in the test could have diverged from the page, which lacked several packages.

## Changed

| Finding | Change |
|---|---|
| Six packages had their own cancelable sleep, non-blocking send or concurrent map. | They call `async`. |
| `chunkstore` smoothed its sync latency under the store's mutex for each client batch, and only a test read it. | Removed. |
| `control.BeginVersioningChange` and `ListAccessKeys` repeated the S3 and admin handlers, and only tests called them. | Removed. The test of a superseded change now uses `UpdateBucket`, as the server does. |
| Three test packages issued certificates, and three built the binary. | `testcert` and `localcluster.RunWithBinary`. |
| An unused error, an unused parameter, six needlessly exported names, and metaphors in names and messages. | Removed or renamed. |

`deadcode` found none of the unused methods: it keeps every exported method of a type that reflection can reach.
Counting each identifier's uses outside tests found them.

## Kept

- The gateway's `coalescer` is not `singleflight`. A lookup that joins a running call could miss an acknowledged write.
- Each backoff is one expression, `min(2*delay, limit)`, with its own reset rule. A shared type would be longer.
- The two `byteSize` flag types accept different input: the server's takes `/s` and zero, and refuses a comma.
- The `waitUntil` functions of the tests differ in their clock and in how they report a timeout.
- `s3client.Sleep` returns the context's cause, and `async.Sleep` a boolean.
- No file was split. Most repeated runs of lines were import blocks and struct declarations.

## A fault that the review's test run found

`TestThreeNodesAreWipedInTurnUnderLoad/6_nodes` failed: `verify` reported a missing copy on the rebuilt node after
`wait-healed`. Without the review's changes it failed in 5 of 16 runs, four at a time on 16 shared cores. All seven
copies that were reported belonged to chunks 0.74 to 1.03 s old and had a row in the missing set. They were new writes
whose third copy had not reached the rebuilt node. Backfill fetches such a body after 1 to 2 s, but `repair.Inspect`
waited only 0.6 s for it and did not request it. It now leaves out the writes that are still in their grace period.
