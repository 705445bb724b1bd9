# A node with a CPU quota was detected late

Found by repeating the scenarios: `TestSlowNodeIsAvoidedAndNamed/CPU_quota` failed once, with a request of 16.55 ms against a bound of 11.66 ms.
In repetitions, a gateway sometimes reached its verdict only after the two seconds that the test allows.

## Cause

The node runs for 10 ms in each period of 200 ms.

1. The period is a multiple of the 50 ms between rounds. Once a probe fell between two pauses, every fourth did, and the verdict took 1.6 s instead of one.
2. A late copy started the examination when it finished, which is when the node runs. The first probe was timely, and ended the examination.
3. Only the gateway that sent the copy examined the node, so each other gateway had to meet the fault itself.

## Fix

A timely probe of a late node shifts the next round by a third of the interval. A copy starts the examination as soon as it is late, by the gateway and
the shard's members. That costs one timer for each copy that outlasts its quorum.

| Time until a gateway's verdict | Samples | Median | 1.5 s or more | Highest |
|---|---|---|---|---|
| Before | 300 | 1.6 s | 81% | 2.1 s |
| With the fix of 1 | 515 | 1.1 s | 4.9% | 2.0 s |
| Of 1 and 2 | 600 | 1.1 s | 2.5% | 1.9 s |
| Of all | 600 | 1.1 s | 0.3% | 1.7 s |

A gateway that shares no shard with the node still needs a late request of its own, so its time depends on the keys.

## Tests

`transport.TestRoundsDoNotKeepThePhaseOfAPeriodicPause`, `TestOneLateCopyStartsTheExaminationOfAFollowerWithPeriodicPauses`.
