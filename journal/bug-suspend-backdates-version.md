# A resumed leader could backdate versions

Code review found it. No machine was suspended to show it, and the simulation has one monotonic clock for all nodes.

## Cause

A leader extrapolates its samples of the other voters by its monotonic clock, which omits a suspend. For up to 5 s after one, both seemed behind
by its length, and outvoted the leader's own clock.

## Fix

A leader reads the clocks again if its wall clock has gained a second on the monotonic one, and whenever it has become the leader. The second
rule covers a machine whose clocks both stood still. It delays the first write after an election by a round trip and up to 10 ms.

If both clocks stood still while another voter was down, the leader may keep its term, and its sample of that voter is behind too. That counts as two wrong clocks.

## Test

`replica.TestSuspendedLeaderBackdatesNothing`.
