# One unreadable record header kept a body disk out of service

Found by an independent test of the storage layer.

## Symptom

After a restart, a disk with EIO in one header of an open segment entered and left service every two seconds without end.

## Cause

Sealing the segment read its headers, and took any I/O error for a failure of the disk. Indexing a segment, searching for
the next header and reading a footer or the label had the same fault.

## Fix

All reads of headers and footers go through one function. It rereads a failed range block by block, and presents a block
as zeros if it keeps failing while the label can be read. The code for wrong bytes then skips it. Without that check, an
outage would skip intact records, and sealing would cut them off. A label that keeps failing while a known segment can be
read is written again.

Over 64 bad blocks in one pass over a file still take the disk out of service. So does a bad label on a disk of which
the metadata knows no segment.

## Tests

`internal/chunkstore/badblocks_test.go` puts the bad sector at each block of an open and a sealed segment, with and without an index.
