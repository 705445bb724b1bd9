# A stop cut uploads and downloads after 20 s

Found by an independent test of the clients. [Buffering in nginx](bug-restart-cuts-slow-download.md) had spared only downloads of up to 128 MiB.

## Symptom and cause

A steady upload that needed 25 s after SIGTERM lost its connection. A stop gave all requests a fixed 20 s.

## Fix

The 20 s, and the 45 s after which a hung stop exits, now run from the last time that a request read from its client, wrote to it or waited
for either. The keep-alive spaces of a long copy count too. So a stop with a hung disk and no transfer ends as early as before.

The wait ends after 10 minutes, and the service files allow 11. Without a bound, a client that sends a byte per minute could prevent every restart.
The right bound depends on the clients, so `--stop-transfer-timeout` sets it.

## Cost

A slow client delays a stop by up to 10 minutes, and a stalled one by a minute. The node remains a voter meanwhile.
With an earlier service file, such a stop ends with SIGKILL after 60 s, as a crash does. Each read or write of a body takes two atomic additions, which were not timed.

## Tests

`TestStopWaitsForASlowTransfer`, `TestSlowTransferDelaysAStopByAtMostTenMinutes`, `TestStopWaitsForATransferUpToTheConfiguredTimeout` and `node.TestStopTimeoutStartsAfterTheLastTransfer`.
