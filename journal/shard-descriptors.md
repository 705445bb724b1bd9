# One descriptor for each table and operation of a shard

**Problem.** Apply, salvage and the space checks each listed tables or commands by hand, and two lists had gaps. Salvage had no name for the call records.
The [limit on deletes](bug-bulk-deletes-exhaust-full-volumes.md) tested only `Delete`, so lifecycle expiry could propose 256 keys every 20 ms on a volume without the space for a restart.
Erasure coding, the change feed, quotas and splits would each have edited the same switches.

**Decision.** `operation.go` and `table.go` have one descriptor each, and a test fails for a table constant or a pointer field of `Command` without one.
`changeVersion` is the only writer of version rows, and gets the row before and after. The recorded logs of version 1 give the same rows as before.

| Option for expiry without space | Result |
|---|---|
| Refuse its command like a client's | One of 256 long keys may never fit, and each refusal delays the collection of garbage by 3 s. |
| **Give the planner the budget** | The scan waits at the first version that does not fit, and continues there. |

An `Expire` does not say which of its versions are current, so the planner itself skips those that would only add a delete marker while the volumes are critical.

Routing fields and a base for sequences were not added: nothing would use or test them before shards split.
