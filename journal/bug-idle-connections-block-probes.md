# Idle connections to the admin address blocked the probes

**Found by** an independent test of the HTTP servers.

**Symptom.** With 512 idle connections, `/healthz` and `/readyz` got no answer. A supervisor would then restart a healthy node.

**Cause.** At its limit, the listener accepted nothing until a connection ended. That took a minute for an idle one, and never happened for a stalled request body.

**Fix.** A new connection replaces the one that has waited longest for its client: before a request, within one, or after it.
A connection with a complete request in its handler is never closed. If all 512 have one, the new connection is closed at once.

**Cost.** At the limit, a client can lose a kept-alive connection or a slowly sent request.

**Test.** `TestIdleAdminConnectionsBlockNoProbeAndEndNoCommand`.
