# Object keys were parsed as chunks of the write-ahead log

Found by an independent test of the storage layer.

## Symptom

| Trigger | Result |
|---|---|
| 6,900 PUTs of empty objects under chosen UTF-8 keys, and a restart of all nodes | Every node called its log damaged and set its metadata aside. 10 of 10 runs. |
| PUTs under one chosen key, and a later SIGKILL at an unlucky offset | The node replayed bytes of the key as a batch, which deleted a shard's objects under `HEALED`. 5 of 6 runs. |

An access key with one prefix and no right to delete was enough.

## Cause

A chunk is framed by an unkeyed CRC and a small log number, and can be pure ASCII. Two readers looked for chunks where payloads can be:

- Pebble writes a log over an earlier one. After a crash there is no trailer, so its reader parses whatever follows the last chunk. It also accepts the oldest header, which has no log number.
- The [search for damage](bug-log-damage-taken-for-unfinished-write.md) went through the rest of the file byte by byte, even beyond a trailer.

The second needs no recycling. A power loss can drop the sector with a header and keep its payload, and then one outage would set all nodes aside.

## Options

| Option | Result |
|---|---|
| Scramble each log with a random salt | Ends both, but is a new format. A cluster that is held at version 4 would need a second fix beside it. |
| Zero a log before its reuse | Pebble reuses it while commits wait, so 8 MiB would be written then, or by a new background job. |
| Create every log anew | Each sync changes the file's size, and so commits the file system's journal: 1.4 to 3.2 times the median latency. |
| Create every log anew, and write zeros ahead of its end | Chosen. Safety does not depend on the zeros, and no goroutine is needed. |
| Search only from the starts of blocks | Chosen, but alone it misses a lost header in the last 32 KiB. |
| Record the synced size in a file name | A rename in each commit. |
| Append the synced size to a second file, without a sync | Chosen. One buffered write of 12 bytes in each commit. Earlier releases ignore the file. |

Latency of one synced `Set` in µs, as median / 99th percentile, from 4,000 each in alternating runs of 200, on a busy virtual disk. The last four columns include the sync record.

| ext4 | Value | Recycled | New | Zeros, 64 KiB | **256 KiB** | 1 MiB |
|---|---|---|---|---|---|---|
| with a journal, on a loop device | 1 KB | 593 / 3,629 | 1,921 / 9,263 | 598 / 4,004 | 589 / 3,163 | 580 / 3,691 |
| | 8 KB | 581 / 3,266 | 1,269 / 4,668 | 557 / 3,278 | 530 / 3,299 | 535 / 2,679 |
| | 48 KB | 643 / 4,458 | 1,358 / 6,511 | 1,342 / 6,872 | 721 / 5,578 | 643 / 5,300 |
| without one | 1 KB | 297 / 1,852 | 444 / 3,029 | 288 / 1,861 | 301 / 1,717 | 311 / 1,827 |
| | 8 KB | 374 / 2,721 | 514 / 3,725 | 321 / 2,564 | 309 / 2,451 | 298 / 2,034 |
| | 48 KB | 395 / 3,297 | 644 / 5,078 | 690 / 5,118 | 455 / 3,791 | 396 / 3,346 |

1 MiB is slightly faster here, but would add 20 ms to one commit on a device of 50 MiB/s. A sync of over a quarter of the step writes no zeros, and costs as in a new file.
The zeros must precede the sync: written after the last one, they would leave a closed log shorter than its record after a power loss.

## Fix

- No log is recycled (`nonRecyclingCleaner`), and Pebble gets only the chunks that `measureIntactChunks` has reached from the log's start.
- Evidence of damage comes from the sync record `synced.N`, and from chunks at the start of a block or after another chunk. The length in a header with a wrong checksum is followed only if a power loss cannot have torn it.
- A log without a sync record is from an earlier release. With a trailer it opens whole, whatever follows. Without one it ends at a chunk that Pebble cannot have written: another form of header,
  a sync offset that falls or exceeds the chunk's own, a part of a record away from a block's edge, or a sequence number over 65,536 ahead. The byte-wise search remains for such a log alone.
  What it finds may be damage or a key, so the directory is set aside, and a recovery reads every intact record.

**Cost.** Up to twice the bytes are written to logs. Commits of up to 8 KB take no longer; those of 48 KB take 12 to 15% longer. Up to seven obsolete logs no longer take space or keep deleted names.

## Other files

| File | Why a client's bytes are no framing |
|---|---|
| Manifest | Never reused. Pebble stops at the first invalid chunk, and looks further only from the starts of blocks. |
| Encryption header | [Was affected](bug-object-key-passed-as-encryption-header.md). |
| Segment, also with bodies of format 1 | Headers are sought among bodies, but each names its offset and its segment's ID: 64 random bits that no client learns. |
| Body | Its reference, and not its content, gives the format. |
| Spool | Has no framing, is encrypted under a key in memory, and is deleted at a start. |
| Table, quarantine file, unproven log | Read from the footer, by offsets. The file is complete and synced before the manifest or a rename publishes it. |

## What remains

- In the log that an earlier release left at a crash, a record forged with the right log number, sync offset and sequence number, at exactly the log's end, equals a real one. No reader can tell them apart.
- A table that a disk fault truncates exactly at the end of a chosen footer would be read from that footer, if the client had also predicted the offsets of its compressed bytes. A start checks the size of each live table; quarantine files have no recorded size.
- CRC-32C is linear. A client can choose bytes with the checksum of zeros, so that a power loss which drops exactly their sector goes unnoticed. That changes only those bytes, on one replica.

## Tests

`metastore.TestNoLogHasThePayloadOfAnEarlierOne`, `TestChunksInsideATornPayloadAreIgnored`, `TestTornLengthDoesNotLeadIntoAPayload`, `TestRecycledLogIsNotReplayedBeyondItsEnd` and
`TestAmbiguousRecycledLogOpensAfterAStopAndIsSalvagedAfterACrash`.
