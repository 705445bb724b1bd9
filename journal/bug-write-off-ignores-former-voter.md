# A write-off deleted an object that a former voter had

**Found by** an independent test of [the fix for a former voter's last copies](bug-former-voter-deletes-last-copies.md).

**Symptom.** All voters had lost their bodies and were fetching them from a former voter. `status` said LOST and recommended a write-off, `object damaged --lost` named
nearly every key, and `object locate` showed no copy. The write-off deleted the object, in three of three runs.

**Cause.** Only backfill asked the nodes outside the shard. A replica also reported the failures of its previous pass until the next one had ended.

**Fix.** All use the nodes of `repair.ListOtherStorageNodes`, with existing messages.

| Operation | Change |
|---|---|
| `object write-off` | Every running storage node must confirm that it has no copy. The members are asked last, because a former voter deletes its copies once they have them. |
| `object damaged` | A chunk that no replica has counts the copies on the other nodes. |
| `object locate` | If a chunk has no good copy on a replica, it adds the nodes with good copies, in the role `former`. |
| `status` | A replica drops the failures of its previous pass when it stores a body that no peer had. |
| GET | A chunk that no peer supplies is fetched from a former voter ahead of the backlog. |

| Option | Verdict |
|---|---|
| Refuse a write-off while any node is down | Any dead node would block it, and nothing records which nodes were once voters. |
| Refuse it while repair makes progress | It would still pass during the backoff between two passes. |

**Cost.** One small call per storage node for each missing chunk of a write-off, each read of a lost chunk, and each 512 lost chunks of a list. A running node that cannot index
a body disk blocks every write-off until that disk is readable or given up. The error names it.

**Limit.** A node that the map marks as down was not asked, until [a later fix](bug-write-off-skips-node-marked-down.md). `status` reports the latest pass, so it says LOST until each voter has stored its first batch from the former voter.

**Test.** `TestObjectOnAFormerVoterIsNotLost` fails on each of the five rows without the fix.
