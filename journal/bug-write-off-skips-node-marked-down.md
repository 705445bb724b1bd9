# A write-off skipped a running former voter that was marked down

**Found by** an independent test of [the fix for write-offs and former voters](bug-write-off-ignores-former-voter.md).

**Symptom.** All voters had lost their bodies, and the former voter that had them started with a read-only or unreadable body disk. `status` showed it up, but the
write-off deleted the object, in five of five runs. `object locate` omitted the node.

**Cause.** Both commands skipped nodes with `IsDown`. The failure detector also sets that for a running node without a usable disk, and clears it up to a second after a start.

**Fix.** They ask every storage node. A write-off ignores the silence of a node outside the shard only if the transport also suspects it.

| Option | Verdict |
|---|---|
| Ignore every failure of a node that is marked down | A node with a hung metadata disk would time out and pass as empty. |
| Let repair ask those nodes too | A hung node would delay it, and [a disk that is out of service does not count](bug-former-voters-read-only-disk-is-not-counted.md). |

**Cost.** A running node with a hung metadata disk, or whose only body disk cannot be indexed, now blocks write-offs too. Stopping the node ends that.

**Test.** `TestWriteOffAsksAFormerVoterThatIsMarkedDown`.
