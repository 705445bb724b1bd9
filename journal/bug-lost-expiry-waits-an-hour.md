# An interrupted expiry waited for the next hourly scan

Found by the simulation, once its rules in days applied.

## Symptom

Versions that were due stayed for another hour, in about one of a hundred schedules that advance the clocks.

## Cause

A scan advanced past its rows when it planned their commands. If the leader lost its term before they were committed, and was
elected again, it did not return to them.

## Fix

After a failed proposal, the scan returns to the start of that step. A new leader also applies its log before it plans, since a scan of
older rows would have the same effect. That costs one ReadIndex for each term.

## Test

`TestExpiryThatALeaderChangeInterruptsIsPlannedAgain`.
