# A child was complete with inherited bodies that it had not hashed

**Problem.** A child that links a body after its split, or from a parent with unverified bodies, must hash it before the replica is complete.
`HasAllBodies` was true meanwhile, even if the body was corrupt. A move could then release a good copy (I7), and `wait-healed` could return early (P5).
It was found by listing the writers of the unverified set. `TestChildIsNotCompleteWithAnInheritedBodyThatIsNotHashed` failed for both causes. No loss of an object was reproduced.

| Cause | Fix |
|---|---|
| A worker caches that its replica needs no scan and no verification, until a hook of the index counts an event. Links were written at the same time as that cache, and counted none. | Adoption and inheritance share one hook, which runs before the commit. |
| The check read the unverified set first and then walked the missing set, and that walk itself links bodies. | The check fails if an event was counted while it ran. |

Reading the unverified set again after the walk would not suffice: the verifier may have removed a corrupt body from both the index and that set by then.
The count belongs to the node, so an adoption can make one check of another shard fail. Every caller repeats its check.

## What held

The same review injected one hang, I/O error or full disk at a random write or sync of concurrent [streams](hard-disks.md), and then a power loss.
Every acknowledged or indexed body survived, and no space leaked (`TestAcknowledgedBodiesSurviveAFaultAtAnyOperationOfAStream`).
