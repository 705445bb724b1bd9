# nginx closed a download at 16 kB/s

Found by an independent test of the clients.

## Cause

It is that of the [node's fault](bug-slow-download-is-closed.md): Linux wakes nginx once a third of a 4 MiB send buffer is free, and `send_timeout` was 60 s.
nginx has no directive for `TCP_NOTSENT_LOWAT`.

## Fix

`send_timeout` is 10 minutes. A client that stops reading keeps its temporary file for that long.

## The node's timeout

nginx [streams a response over 128 MiB](bug-restart-cuts-slow-download.md), so its pause reaches the node, which closes the connection after a minute.
Each case ran once on loopback, reading slowly for 240 s:

| Path | 16 MiB completes at | 140 MiB completes at | 140 MiB is cut at |
|---|---|---|---|
| `send_timeout 10m` | 4.5, 8, 16 kB/s | | 4.5, 8, 16 kB/s |
| `send_timeout 5m` and `listen ... sndbuf=256k` | 4.5, 8, 16 kB/s | 16 kB/s | 4.5, 8 kB/s |
| `send_timeout 10m` and `net.ipv4.tcp_notsent_lowat=131072` | 8, 12, 16, 32 kB/s | 8, 12, 16, 32 kB/s | |
| No proxy | 8, 12, 16, 32 kB/s | 8, 12, 16, 32 kB/s | 4.5 kB/s, as is 16 MiB |

The last row is just above the node's limit of 4.4 kB/s. The suspected cause is that a client's kernel opens its receive window in large steps.

The manual sets the sysctl, which the file cannot. `sndbuf` was rejected: it is a partial fix, and limits every site on that port to about
512 KiB per round trip. A longer timeout in the node was rejected too, because each paused download would hold gateway memory ten times as long.

That was revised. Bytes in the buffers of a client or proxy are progress that the node cannot see, so each 256 KiB that was sent adds a minute to the
timeout, less the time that has passed, up to the 10 minutes of nginx. A download that has been in one write for a minute releases all content but that piece, and reads it again later.
With that, 140 MiB through nginx outlasted 80 s at 5 kB/s without the sysctl, in one run, and the manual no longer sets it.

A stalled download now keeps its connection and up to 256 KiB for up to 10 minutes, and can delay a stop for as long. A buffer that takes over 2.5 MiB in one step still needs more than 4.4 kB/s.

## Tests

`process.TestNginxDoesNotCloseASlowDownload`. `s3api.TestDownloadAtTheLowestRateIsNotCutBetweenLargeReads`, `s3api.TestEarlierBytesExtendTheWriteTimeoutOnlyUpToItsLimit` and `gateway.TestPausedDownloadHoldsOnePieceAndThenContinues`.

## Overwritten versions

A version is collected five minutes after its overwrite, plus one per 16 MiB, which cuts a download below about 280 kB/s. That is open, and no fix was built.
A period for 4.4 kB/s would keep every deleted object of 16 MiB for an hour. A lease from the gateway needs a new command and a table that splits and collection obey.
`TestKnownIssueSlowDownloadOfAnOverwrittenVersionIsCut` shows it.
