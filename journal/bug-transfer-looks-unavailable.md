# `status` said UNAVAILABLE during a leadership transfer

Seen once in the [fifth promise check](promise-check.md), without a fault, and reproduced on simulated time.

## Symptom

With syncs of 5 ms, `status` was asked 0 to 19 ms after the start of a transfer. Of 40 answers, 10 said UNAVAILABLE, 2 AT RISK and
11 HEALING, with a rebuild that did not exist. Whether a leader changed at the time of the original answer was not recorded.

## Cause

A replica's report waited for an election that interrupted its ReadIndex, but failed at once if the election had already begun.

## Fix

The report also waits if the replica lost its leader within the last second. A group without a quorum still answers at once after that second.

## Test

`TestStatusStaysHealedDuringALeadershipTransfer`.
