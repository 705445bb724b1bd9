# A returned body disk was refused as foreign

Found by an independent test of the storage layer.

## Symptom

A node was replaced under its name. Its former body disk, which had the last copies of some objects, was added later. The
node refused to start and advised emptying the disk.

## Cause

Only metadata without segments accepted a disk of an earlier incarnation, and only until all its disks were in service.

## Fix

That adoption period is gone. A node accepts every disk with its name and [its cluster](bug-foreign-cluster-disk-adopted.md)
at any time. No message advises emptying a disk. A disk with another node's name is still refused.

## Test

`TestReturnedDiskOfAnEarlierIncarnationServesItsBodies`.
