# Pauses raised the repair rate without a bound

This concerns a controller that [was removed](repair-controller.md). Commit 4884ca0 has it, with the tests named here.

Fixed. Found by reading the controller.

## Symptom

A simulated rebuild was limited to 100 MiB/s by its link, beside clients. The controller's rate was 263 MiB/s after a minute,
8,679 MiB/s after an hour and 80,555 MiB/s after five. Backoff is multiplicative, so that excess delays it: by its formula, a
late share of 4% needs 8 s to bring the last of these rates down to 100 MiB/s.

## Cause

Only a rate that delays a job may grow. But a job also waits during the pause that begins every 16 s, and the first update after
each pause counted that wait.

## Fix

An interval that began in a pause adds no growth. A rate that does delay jobs loses at most 100 ms of growth per pause.
A cap at a multiple of the measured rate was not tried: it needs another constant, and leaves the cause.

## Test

`schedule.TestPausesDoNotRaiseARateThatDelaysNoJob` runs for a simulated hour. Without the fix, the rate grows 7,400 times.
