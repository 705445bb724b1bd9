# Object rows

## Problem

One layout has to serve a 4 KiB PUT on three replicas 27,000 times a second, a GET in one lookup, a 5 TiB object of
1.3 million chunks, and listings among long version histories. No log entry may do work for each chunk of a large
object, because other entries wait behind it. `internal/shard/keys.go` lists the tables.

The alternatives below were rejected by reasoning. Only the chosen layout was built and measured.

## Versions

| Option | GET of the current version | ListObjects |
|---|---|---|
| One table of (key, version) | An iterator and a seek, without Bloom filters | A seek for each key, and a scan of every delete marker |
| Current rows, delete markers included, and a history table | One lookup | Scans delete markers, so pages need a scan limit and a cursor inside common prefixes |
| **Current objects alone, and a history table with all delete markers** | One lookup | Every row that it visits is an entry |

The last makes a truncated page complete up to its last entry, which keeps the gateway's merge simple. It costs a
second seek for a missing key, and a merge of two tables in ListObjectVersions. A null version in the history has a
pointer row, so that a write under suspended versioning does not search for it.

Sequences (version IDs, attempt IDs, garbage order) are the log index and a counter within the entry. They need no row.

## Chunks

- Up to 8 references are in the version's row.
- More are extent rows, keyed by (attempt, end offset), which are written once as the upload proceeds.
- CompleteMultipartUpload writes only a manifest of the parts' attempts, 64 to a row. Renumbering the extents by object
  offset would make reads simpler, but would rewrite a row for each chunk in one entry.
- Removing a version writes one garbage row. Later entries delete about 512 rows each.
- A download pins the ID of the extents or manifest, not the version. It needs no lookup in the garbage table, and
  detects collection as a gap. The retention is 5 epochs and one more for each 16 MiB, up to 120.

A chunk has one owner and no reference count. So a copy onto itself is one entry only when it replaces the null
version; under versioning the gateway copies the data.

## Figures

A new small object costs four sets (object, chunk, request and counters), 400 bytes of batch in all. An overwrite adds
a delete and a garbage row. `journal/upload-epochs.md` has its apply time.

From `go test ./internal/shard -run XXX -bench 'Query|Complete'`, one run, on an AMD EPYC shared with other work and an
in-memory file system. The shard has a million keys, a key with 100,000 versions and 100,000 delete markers, compacted.

| Operation | Time |
|---|---|
| Get of a random key, first 25,000 reads | 24.8 µs |
| Get of a random key, 500,000 reads | 9.9 µs |
| List 2 keys | 8.1 µs |
| List 1,000 keys | 1.9 ms |
| List 256 common prefixes over a million keys | 0.52 ms |
| List the key with 100,000 versions | 8.3 µs |
| List a prefix with only delete markers | 5.8 µs |
| Complete an upload of 10,000 parts | 32 ms |

CBOR encoding was 2.9 s of 38.6 s in the profile of apply, so only the chunk table, which the repair scan reads row by
row, has a fixed binary layout.

## Limits

- Until Pebble compacts, a listing or a seal steps over the tombstones of deleted keys. Only the garbage queue avoids
  that, with a cursor in the state row.
- Forcing a new membership after a lost majority can reuse log indexes, and so the version IDs of the entries that were
  lost. Pins and listing markers had similar faults; `journal/s3-compatibility.md` has their fixes.
