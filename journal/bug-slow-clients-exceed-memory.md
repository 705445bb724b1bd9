# Slow clients took memory outside every budget

Found by an independent test of the limits, and by bursts of each kind of request at the connection limit. All figures are for `--memory 256MiB`, from one run each on a busy machine.

## Connections

The limit gave each connection 64 KiB of the whole `--memory`, and no other budget counts connections. One with a request takes about 45 KiB, and 88 with TLS.
The limit is now one per 128 KiB, and per 256 KiB with TLS. Peak MiB at the limit, on three nodes with a full map:

| Clients | 4,046 connections | 1,998, and [one arena](bug-malloc-arenas-exceed-memory.md) |
|---|---|---|
| Slow uploads | 312 | 235 |
| Stalled downloads | 338 | 255 |
| Listings of 1,000 keys of 1 KB | 400 | 275 |
| The same, never read | 370 | 320, 237 |
| GetBucketLifecycleConfiguration of 1.3 MB | 326 | 235 |
| PutBucketTagging on such buckets | 479 | 291 |
| CreateBucket | 310 | 234 |
| DeleteObjects of 150 keys | 332 | 232 |
| PUTs of 64 KiB | 328 | 232 |

The unread listings are at the bound of 1.25 times the flag. A listing then reserved 256 bytes per entry, [whatever its keys' length](bug-listing-reservation-ignores-keys.md).
Slow uploads over TLS peaked at 445 MiB with 3,900 connections, and at 193 with 1,000.

Cost: with TLS, the default of 2 GiB allows 8,192 connections instead of 16,384.

## Forms

A form kept up to 64 KiB of fields, also without a signature: 436 MiB with 3,900 forms. Fields over 12 KiB now take the budget of XML documents as they arrive: 180 MiB with 2,000.

## Stalled responses

25 clients that did not read a listing held their key's half of that budget for a minute, and the [longer write timeout](bug-nginx-closes-slow-download.md) would have made that ten.
A request that finds no memory now closes the connections that have been in one read or write for over 5 s, longest first. The share per key still confines clients that reconnect.
Cost: while the budget is full, a large XML response needs 52 kB/s.

## Tests

`s3api.TestFieldsOfIncompleteFormsShareTheDocumentMemory` and `s3api.TestStalledResponseLosesItsMemoryToAnotherRequest`. No test measures the memory at the connection limit.
