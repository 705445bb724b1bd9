# A download at 16 kB/s was closed as stalled

Found by an independent test of clients. The manual allows 256 KiB a minute, which is 4.4 kB/s.

## Cause

Linux wakes a writer once a third of the send buffer is free. The buffer grows to 4 MiB, so one write waited for over a minute.

## Fix

The S3 listener sets `TCP_NOTSENT_LOWAT` to 128 KiB, which its connections inherit. Data in flight is not limited by it.

## Tests

`s3api.TestDownloadIsWrittenAsItsClientReads`.
