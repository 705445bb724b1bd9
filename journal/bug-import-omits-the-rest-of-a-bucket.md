# An import from MinIO omitted the rest of a bucket, and exited with 0

**Found by** an independent test of replication and imports. With 1,100 keys in `photos-old/` and a page that ended in `photos/`, 12,288 of 13,389 objects arrived.
The comparison has the same pages, so it confirmed the result.

**Cause.** Each page started a new listing after its last key. MinIO (RELEASE.2025-01-20) answers that with an empty, complete listing. It appears to seek to `photos`,
and to spend its limit on `photos-old/`, which sorts before the marker.

| Option | Result |
|---|---|
| Keep the store's continuation token across pages | Not built. It does not help `--start-after`, and MinIO's token names a cache that may expire while a page of large objects is copied. |
| List from the start for each page | Not built: quadratic. |
| Never send a marker that is in a subdirectory of the prefix | Chosen. It is plain S3 and needs no state. After `a/b/c` it lists `a/b/`, the key `a/b0`, `a/` after that, the key `a0`, and the rest. |

A page also checks that the listing after its last key has the next key that it has seen, and otherwise fails with both names.

Two more omissions were found by reading. A page ended inside one response, so a store that lists delete markers apart from versions lost the rest of them: a page now reads
1,000 entries ahead. And a listed version whose HEAD got 404 counted as deleted: it now fails if the store still lists it.

**Cost.** About two more listing requests for each page of 4,096 versions a node, and two for each directory that ends in it.

**Tests.** `TestListingOfMinIOContinuesInsideADirectory`, `TestPagesHaveEachKeyOnce` and `TestPageFailsIfItsContinuationOmitsAKey`.
