# Handshakes hid the late nodes from the choice of rebuild targets

## Symptom

`TestRebuildAvoidsNodesThatAnswerLate` failed once: a node with 5 ms of delay became a target. 299 further runs passed.
The first suspect was the [replacement of slow targets](rebuild-tail.md), but the log had only one change of placements.

## Cause

The control leader compares the sum of three probes of each node with the median. It has no connection to many nodes, so their first probe includes a handshake.
In 40 runs, the sum was about 3 ms with a connection and 5 to 7.4 ms without, and the median was 3.4 to 6.7 ms. A late node with a connection took 16.5 ms, so it passed as timely from a median of about 7.2 ms on.

## Fix

The first probe is left out of the sums. It still counts for the timeout, which is twice the median time of all three plus 2 ms, and which finds a node that runs for only part of the time.
A fourth probe would have delayed every rebuild.

The scenario's delay is now 4 ms. With it, 13 of 20 runs failed before the fix, and none of 200 after.

## The unresponsive receiver

`TestIdleNodeTakesOverFromASlowReceiver` uses a receiver that is cut off, because the time of one with random stops has no bound. That hides no missing replacement:
in 60 runs with a receiver that stops for 300 ms after 20 ms, it was replaced once in each, after 1.9 to 4.9 s, and the shard settled after 6.8 to 13.1 s.
