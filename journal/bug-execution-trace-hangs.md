# `kavrel debug profile trace` hung

`runtime/trace` compares its writer with `==`. The admin server's writer was a struct value with a function field, so that comparison panicked
while the trace held its lock. The node kept serving, with one goroutine stuck.

The writer is now a pointer. It also lacked `Unwrap`, which hid the connection's deadlines from `net/http/pprof`.
Wrapping it again in the profile routes would have left the same trap for the next handler.

**Test.** `node.TestLimitedServerReturnsAnExecutionTrace`. The earlier tests of profiles used a server without the connection limit.
