# A new call was taken for a late attempt

**Found by** an independent test of the clients, with forked workers of pyarrow 25. One moved `staging` to `latest` while its node restarted, so attempt 2 committed.
Five seconds later another repeated that move without any fault. Its copy got 200 without an effect, and its deletion removed the only copy of the new data.

**Cause.** Both calls had one invocation ID, and every attempt number that a record lacked counted as a retry.

| Option | Assessment |
|---|---|
| Every lower number is a new call | A late attempt undoes newer writes. |
| A lower number with a later signing time is a new call, for every client | An SDK that adjusts its clock by each response can sign its retry with an earlier time. For a client with unique IDs, the rule can only do harm. |
| The same for the C++ SDK, unless its clock has jumped | Chosen. No other SDK was shown to repeat IDs. |

**Fix.** From cluster version 3, the gateway adds the time of arrival to each attempt that the C++ SDK has signed in a header. A record keeps that time and the signing time of its
highest attempt. An attempt with a lower number is a new call if it was signed later, and if the signing times are at most 10 s further apart than the arrivals. The second condition
recognizes a late attempt from before a correction of the client's clock, and holds for any constant skew. A proxy's replay is found by its own ID first.

**Cost.** 20 bytes in each record of that SDK, and 10 in each of its log entries.

**What remains.**

- Signing times have whole seconds. A new call that is signed in the second of the other's retry, or before it, sends the same bytes as a late attempt. It is part of the
  [open bug](bug-new-call-is-taken-for-a-retry.md), as is one whose predecessor's retry was delayed by over 10 s, which looks like a corrected clock.
- A late attempt now takes effect again if the client's clock was set back before its retry, by more than the time between them but less than the attempt's delay plus 10 s.
  So does one that was delayed before a proxy that signs requests. Each takes two faults or an unusual setup, while the bug took one restart.

**Tests.** `TestLowerAttemptNumberWithALaterSigningTimeStartsANewCall`, `TestProxyReplayOfANewCallWithALowerAttemptNumberHasNoEffect` and `TestSigningTimesStartNoNewCallAtVersion2` in `test/scenarios`.
`TestKnownIssueLateAttemptWithALaterSigningTimeTakesEffectTwice` shows the second point of what remains.
