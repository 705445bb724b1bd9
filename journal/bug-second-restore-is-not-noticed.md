# The second restore of a body disk went unnoticed

Found by an independent test of the storage layer.

## Symptom

A body disk returned to an image, the cluster healed, and the disk returned to an earlier image. `wait-healed` exited with 0, and `verify` then found 195 to 200 copies of zeros.

## Cause

A sealed segment has an odd number of blocks, so its size alone tells it from its old images. But the check of a damaged segment recorded whatever
size the file had. An open segment keeps one preallocated size for up to 64 MiB of writes, so all images of that period passed.

## Fix

The check now extends such a file by one block, after it has synced the row that marks the segment as unchecked. A read-only disk cannot be extended,
so a writable attachment checks every sealed segment with an even size again. That also finds the rows that earlier releases have left, at the cost of hashing those segments once.

Writing a footer was the other option. It needs free space and readable headers, and would let a rebuild of the index adopt torn bodies without a hash.

## Test

`TestEachRestoreOfAnOpenSegmentIsNoticed`, with a writable and with a read-only first image.
