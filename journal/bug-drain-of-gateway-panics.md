# A drain of a gateway-only node panicked

**Found by** an independent test of the admin commands.

**Symptom.** `node drain` of a gateway-only node failed with `no answer from the admin address`, and the server logged nothing. 1d27b62 has the bug.

**Cause.** `CheckDrainSpace` dereferenced the planner's record of the node, but the planner omits gateway-only nodes. `net/http` reported the panic to a log of the debug level.

**Fix.** Such a node needs no space, and the admin server logs a handler's panic as an error, as the S3 server does. Raising the level of the whole log would also report
each failed TLS handshake. The other `node` and `disk` commands ran on a gateway-only node without a panic. The fix has no cost.

**Tests.** `placement.TestDrainOfAGatewayOnlyNodeNeedsNoSpace`, `node.TestPanicOfAnAdminHandlerIsLoggedAsAnError`.
