# After a power loss, `node remove` did not name `node skip`

**Found by** a measurement of [shutdowns](bug-shutdown-waits-for-absent-node.md) with real processes.

**Symptom.** Two of three nodes returned. `status` and the 503 named `kavrel node skip`, but `node remove` said that the control group is unavailable, and advised repeating the command.

**Cause.** The command first asks for the progress of a drain, which needs the control group. Its test called only the removal itself.

**Fix.** Any admin call that fails for the control group asks that group's hosts, and names the node that a start-up check waits for. That delays such a failure by up to 1.6 s.

**Test.** `TestWaitAfterAPowerLossNamesItsCommand`.
