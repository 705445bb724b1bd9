# Safety checks counted voters that a group could not depend on

**Found by** independent tests of the operator's tools and of storage faults.

**Symptom.** `ok-to-stop` and `wait-healed` passed while another node was in its stop delay, and `ok-to-stop` while another node took no
uploads; requests then failed. An unforced `node remove` removed the stopped target of a rebuild, which its shard needed for a majority.
`verify --bucket --node` passed on a replica without a leader that had 10 of 310 copies.

**Cause.** Each command had its own idea of a usable voter. No report said that a node was stopping. The removal read the map, which does
not say when a target begins to vote. The verification ignored a failed ReadIndex.

**Fix.** `health/safety.go` has one definition: the replica answers, is current, is neither stopping nor rolled back, and has a working log.

| Check | Also requires |
|---|---|
| `wait-healed` | every body, on every voter |
| `ok-to-stop` | every body and space for uploads, on a majority without the nodes |
| `node remove` | space for uploads on a majority without the node, and one voter that lacks no body |
| `verify` | only that the replica is current before its first page. It still reads a replica that is not, and then fails. |

The rule on bodies is new for `node remove`: it could discard the last copy of a body. A full node does not stop `wait-healed`, which
answers whether every copy exists; `status` reports the lack of space. `node drain` needed no change, because a placement settles only
once every voter is complete.

**Cost.** `ok-to-stop` never passes for a shard in which too few other voters have space. An unforced removal asks every node, and takes
5 s to refuse. A verification asks each replica for one more report.

**Remaining.** A node of an earlier release does not report that it is stopping. Two operators who each get a yes can still stop two nodes.

**Tests.** `TestNodeInItsStopDelayCountsForNoSafetyCheck`, `TestRemovalIsRefusedForATargetThatAlreadyVotes`,
`TestRemovalIsRefusedForTheHolderOfALastCopy`, `TestVerificationFailsForAReplicaWithoutALeader`, `health.TestStopAndRemovalCountTheSameVoters`.
