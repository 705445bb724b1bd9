# Copies on a former voter's read-only disk are reported as lost

**Found by** an independent test of [the fix for write-offs and former voters](bug-write-off-ignores-former-voter.md).

**Symptom.** Only a former voter has some bodies, and its disk is read-only. `status` says LOST, `object damaged --lost` names the objects, and the voters do not fetch them.
`object locate` shows the good copy, and [a write-off refuses](bug-write-off-skips-node-marked-down.md). The shard heals once the disk is writable.

**Cause.** Repair and the list of damage skip a node that is marked down. They also use the locate request, whose answer omits the bodies on a disk that is out of service.

**Attempt.** Asking the nodes that are marked down changed nothing, because of the second cause. A fix needs another answer to that request, which repair also uses
to count copies. It was not attempted, and the bug is open.

**Test.** `TestKnownIssueCopiesOnAFormerVotersReadOnlyDiskAreReportedAsLost` is expected to fail.
