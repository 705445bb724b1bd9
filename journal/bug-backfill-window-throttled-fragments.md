# The last window of a backfill throttled later fragment rebuilds

Found by an independent test of healing. After a backfill of a few KiB, the rebuild of 250 MB of fragments at a round trip of 20 ms took up to 29 s instead of 2 s.

## Cause

Each probe sets its link's window, and nothing ended it. Fragments use the same connection and send no probes, so they got that window, often 8 to 32 KiB, per round trip.

## Fix

The receiver clears a window 5 s after the link's latest probe has ended, as the source does with the rate. It sends a credit of zero, which every release reads as no bound.
The windows of a running backfill are unchanged. Fragments still share one while it lasts.

## Tests

`TestFinishedBackfillDoesNotThrottleItsConnection`: 512 KiB took 240 ms instead of 20 ms.
