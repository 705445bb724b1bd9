# Admin clients that read no response blocked the probes

**Found by** an independent test of resource limits.

**Symptom.** 512 connections without a key requested a console asset and read nothing. `/healthz` and all commands failed for as long as they stayed.

**Cause.** The [connection limit](bug-idle-connections-block-probes.md) protected a connection until its handler returned, and a handler can block in a write.

**Fix.** From the first write of a response body, a connection counts as waiting for its client, so a new one can replace it.

**Cost.** At the limit, a client that reads a large response slowly can lose it.

**Test.** `TestNewConnectionReplacesOneThatReadsNoResponse`.
