# Hung, read-only and unmounted disks

## Problem

In f128536, one lock and one maintenance goroutine served all disks, and a failed disk lost its index rows.

- With one of two disks hung, 46 of 100 writes timed out, maintenance stopped and the disk stayed `active`.
- With the only copy on a read-only mount, `status` said LOST. Files were opened for writing even to be read.
- Under EMFILE, a source told repair that an intact body was absent.
- A node refused to start with an unmounted disk, and after a power cut its peers waited for it.

## Structure

`Store` routes. `catalog` owns the rows in Pebble and does no body I/O. A `volume` owns one directory, with its own lock,
queues, file cache and maintenance. Its `device` is the only user of the file system: each call passes through
`runOperation` with a class, a kind and a size, and `admit` decides when it starts. Index transactions still share one
lock, because replacing a body changes the rows of two disks. That lock is never held across body I/O.

## Where the rows of a failed disk go

| Option | Result |
|---|---|
| Drop them, as before | The node cannot tell an unreadable copy from an absent one. |
| Move them to the quarantine | Not built: one write per body on leaving service, and a rehash of the whole disk on return. |
| Keep them, and let repair ask whether the row's disk is in service | Chosen. No row changes, and the reference scan finds the work. |

A false alarm then costs a scan and some fetches, so a disk may return by itself. One that failed a write or a sync does
not, since it would alternate between the states and never be refilled.

Starting without a disk added a case: new metadata that has indexed the other disks would refuse the late one as foreign.
One row now records that the adoption is unfinished. The first release ignores it.

## Leaving a system call

A system call on a hung disk cannot be interrupted. Abandoning whole goroutines (writers, maintenance, handlers) would let
them wake after Pebble has closed, so each call runs on a goroutine of its own instead, and its caller just gets an error.
The call holds references to its buffers and its descriptor, so a late transfer reaches neither a reused buffer nor
another file.

That has a cost. Wall time per 64 KiB operation in µs, with 16 callers, `GOMAXPROCS=4`, two directories, no hashing and no
network; the range of six alternating runs on a shared machine with a load average of 25 to 45 on 32 cores:

| | f128536 | One goroutine per call |
|---|---|---|
| Put, virtual disk | 68 to 86 | 73 to 90 |
| Get, virtual disk | 30 to 34 | 37 to 44 |
| Put, tmpfs | 22 to 26 | 19 to 28 |
| Get, tmpfs | 8.7 to 9.6 | 10.0 to 11.5 |

The effect on whole S3 requests was not measured.

## Stalled or hung

An operation is stalled after 0.5 s. A fixed age cannot define a hang: 128 reads of 4 MB at 10 MB/s take 51 s. Nor can the
absence of any completion, because a cached `stat` succeeds on a hung disk. So a disk hangs if it finishes no *stalled*
operation for 30 s.

A write that waits for a stalled disk is duplicated, not moved. Moving it would never finish on two disks whose syncs both
take 0.8 s. A duplicate goes only to a disk without a backlog, so it cannot add to an overload.

## What the tests found

- Write-off deleted an object whose intact copy was on the unmounted disk of a node that had lost its metadata. It asked
  only members. It now asks the placement's hosts and their later incarnations, as repair does.
- A first version made a recheck of an unreadable copy request an urgent fetch. With the node as its own last source, and a
  cached descriptor that served a rotted copy from a deleted directory, that looped (3 of 24 runs of one schedule; 0 of
  80 after the fix).

## Limits

- The mount checks call `stat` on each body directory before the chunk store opens, without a timeout. A hung network or
  FUSE mount blocks the start there.
- A volume accepts no other disk while one of its calls has not returned.
