# A start waited for its disk without a bound

**Found by** a review of the calls that precede a node's service.

**Symptom.** If an operation on the metadata disk never ended, a starting node neither served nor exited, and logged nothing. The same held for the restart before a salvage.
Body disks had their 30 s, and a running node counts as down.

**Fix.** The process counts the operations in its data and runtime directories that have begun and ended. While it does not serve, it exits if one is running and none has ended for two minutes.
The kernel may still keep it in state D, but the log has the cause.

| Option | Why not |
|---|---|
| A timeout for the start or for each step | A salvage, an encryption and the index of a large disk have no bound. A limit that is too low would end every start. |
| Exit after two minutes without any metadata operation | The scan of a body disk may need none for longer. |
| Pebble's disk health checks | They cover no read, `stat` or `open`. |

Pebble also repeats a failed flush without end, and `Open` waits for that of its logs. So a start that could create no table, as with a write error, blocked while its operations kept ending.
It now exits after 30 s of such failures, as it did [for a damaged table](bug-salvage-hangs-on-pending-ingest.md).

**Cost.** Two atomic additions for each file operation of the metadata.

**Tests.** `metastore.TestOpenWhoseFlushKeepsFailingEndsTheProcess`, `node.TestOnlyAStartWhoseDiskHangsEndsTheProcess`. A real process whose manifest was a FIFO exited after 130 s.
