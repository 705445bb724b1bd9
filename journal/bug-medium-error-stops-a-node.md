# A medium error stopped a node instead of starting a salvage

The metadata counted only `EIO`, `EBADMSG` and `EUCLEAN` as a bad sector. Linux's block layer maps each status to an errno of its own (`blk_errors` in
`block/blk-core.c`), and file systems that pass it on return `ENODATA` for the most common one, a medium error. The node then exited at each start.

| Status | Errno | Counts | Why |
|---|---|---|---|
| medium | `ENODATA` | yes | an unreadable sector |
| protection | `EILSEQ` | yes | a failed integrity check of one block |
| target | `EREMOTEIO` | yes | a hardware error that the device reports for one command |
| timeout, duration limit | `ETIMEDOUT`, `ETIME` | yes | a disk retries a weak sector for longer than the timeout |
| transport, offline, reservation | `ENOLINK`, `ENODEV`, `EBADE` | no | they concern the whole device |
| resource, again, no space | `ENOMEM`, `EBUSY`, `EAGAIN`, `ENOSPC` | no | no damage |

A wide list is safe, because an error counts only after it has repeated six times while the device read another file. Counting every errno was rejected:
`EACCES` on one file also repeats, and an operator can correct it without a rebuild. The body store already treats every unknown error as a medium error.

**Test.** `metastore.TestErrorOfOneSectorIsCorruptionAndThatOfADeviceIsNot`. No real device produced these errors here.
