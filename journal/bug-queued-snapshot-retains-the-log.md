# A queued snapshot retained the log without a bound

**Found by** a review of the code, and confirmed in a unit test. It was not shown on separate processes.

**Symptom.** While a node's eight snapshot slots were taken, a leader with a further snapshot to send never truncated its log.

**Cause.** The leader chose the snapshot's index and opened its Pebble snapshot before it waited for a slot. That wait has no timeout.

**Fix.** It does both once it has a slot, and sends nothing if the member no longer needs a snapshot. The index that Raft asked for
can now be truncated, so Raft may ask again before the acknowledgement arrives. A request that follows a delivery therefore waits 2 s.
Failing at once without a slot would be simpler, but would lose the order of arrival and start only eight transfers per heartbeat.

**What remains.** A running transfer retains the entries that are written during it, [so that it does not repeat](bug-snapshot-repeats-under-writes.md).

**Test.** `multiraft.TestQueuedSnapshotRetainsNoLogAndIsSentOnce`.
