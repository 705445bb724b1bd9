# One fast node clock made a new call look like a late attempt

**Found by** an independent test of the [fix for forked clients](bug-new-call-is-taken-for-a-late-attempt.md). The node that committed one worker's retry was 15 s fast.
Another worker's copy, 20 s later, got 200 without an effect, and its move deleted the only copy of the data.

**Cause.** The time of arrival was the later of the gateway's clock and the majority's. The interval between the arrivals was 15 s too short, which looks like a corrected client clock.

| Option | Assessment |
|---|---|
| Allow a drift of minutes | A faster clock still loses the write, and more late attempts take effect twice. |
| The majority's time for every attempt | With only two clocks, a slow one would shorten the interval instead. |
| The majority's time for attempts above 1, and the later time for attempt 1 | Chosen. One wrong clock cannot shorten the interval. |

**Fix.** The third option. Of two clocks, the majority's time is the earlier.

**Cost.** One more comparison of the clock samples for each numbered retry. No format changes.

**What remains.** A wrong clock can lengthen the interval: a fast one at the gateway of attempt 1, or a slow one of only two. That widens the open case of a client whose clock is set back between its attempts.

**Test.** `TestNewCallWithALowerAttemptNumberTakesEffectDespiteOneWrongNodeClock` in `test/scenarios`.
