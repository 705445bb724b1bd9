# SIGHUP ended a node for good

**Found by** an independent test of the operator's tools.

**Symptom and cause.** The signal had its default effect. systemd counts that as a clean exit, so `Restart=on-failure` does not apply.

**Fix.** The server ignores it. A server that was started in a terminal therefore outlives that terminal.

**Test.** `TestNodeIgnoresSIGHUP`.
