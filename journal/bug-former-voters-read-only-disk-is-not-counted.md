# Copies on a former voter's read-only disk are reported as lost

**Found by** an independent test of [the fix for write-offs and former voters](bug-write-off-ignores-former-voter.md).

**Symptom.** Only a former voter has some bodies, and its disk is read-only. `status` says LOST, `object damaged --lost` names the objects, and the voters do not fetch them.
`object locate` shows the good copy, and [a write-off refuses](bug-write-off-skips-node-marked-down.md). The shard heals once the disk is writable.

**Cause.** Repair and the list of damage skip a node that is marked down. They also use the locate request, whose answer omits the bodies on a disk that is out of service.

**Attempt.** Asking the nodes that are marked down changed nothing, because of the second cause.

**Fix.** `internal/repair/holders` is the one place that looks for former holders. Four callers had three lists of nodes: repair and the list of damage skipped
every node that was marked down, a write-off skipped those that were also unreachable, and a removal trusted the mark. But the mark also covers a running node
without a usable disk, and a node behind a partition. Now every storage node that is not gone is a candidate.

- The locate response lists the copies that are out of service in a field of its own, so repair's count of copies is unchanged. A fetch already read such disks.
  If it cannot, the chunk is reported as unreadable instead of lost.
- A write-off needs a map that the control leader confirms, and `--ignore-node` for each silent node. Before, it deleted an object that a running node had behind a partition.
- A drain and a removal treat a silent node, and one with a disk out of service, as a possible holder. That matters only while a shard has no other voter with all its bodies.

**Cost.** A page with a chunk that no peer has can wait 1 s for a dead node. Skipping suspected nodes would avoid that, but is the rule that caused this bug.

**Rejected.** Recording each node's former shards in the map would narrow the candidates, but a disk can return from any earlier time.

**Tests.** `test/scenarios/former_voter_test.go`.
