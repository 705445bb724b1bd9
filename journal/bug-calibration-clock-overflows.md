# Clock jumps overflowed the calibration clock

Found by a review. In a unit test, 24 jumps of ten years made the clock negative.

## Cause

Nodes advance that clock to the latest reading of any peer, so every forward jump adds to it. The phase of a negative reading always counted as a
calibration, which holds repair at its lowest rate.

## Fix

The clock wraps around: readings are compared by their difference, and the phase is unsigned. The messages are unchanged.

## Test

`schedule.TestCalibrationStaysShortAndSharedAfterCenturiesOfClockJumps`.
