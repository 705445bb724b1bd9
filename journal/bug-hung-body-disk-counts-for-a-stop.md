# `ok-to-stop` counted a voter whose body disk hung

**Found by** an independent test.

**Symptom.** With reads only, `ok-to-stop node2` said "safe" 13 seconds into a hang of node3's body disk. At 38 seconds it refused, but because of "no space for uploads".

**Cause.** The check looked only at free space. A hung disk keeps its free space and its bodies until it leaves service after 30 seconds, and then has no available bytes.

**Fix.** `ok-to-stop` and `node remove` count no shard voter whose node has a stalled body disk or none in service, and name that cause.
A disk reports a stall beside its state, because `full` and `draining` hid it.

**Cost.** An overloaded disk with an operation older than 500 ms causes a refusal too. `ok-to-stop --wait` repeats the check.
The hang of an idle disk shows with its next check, within 2.5 seconds if that check reaches the disk.

**Tests.** `TestVoterWhoseBodyDiskHangsCountsForNoSafetyCheck`, `TestStopAndRemovalCountTheSameVoters`.
