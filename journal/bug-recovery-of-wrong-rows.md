# Recoveries and membership changes beside wrong rows

The [row digest](state-digest.md) was tested with stable voters. Four faults appeared where it meets a recovery or a membership change.
Each is reproduced in `test/scenarios/digest_test.go`.

| Fault | How it showed | Fix |
|---|---|---|
| Every forced membership discarded the survivor's digest. | The survivor had lost rows and had not yet checked them. Its snapshots spread them, the plan named no conflict, and an acknowledged key got 404 under `HEALED`. | Only the recovery whose plan names the rows as wrong accepts them. Any other survivor keeps its digest, and its first snapshot finds the damage. It also needs no new first sum. |
| A recovery included a group only if every voter reported wrong rows. | With two wrong voters and a wiped one, or a wrong leader, a lagging voter and a wiped one, the shard answered 503 without end. `cluster recover` listed no group. | A voter that is gone, has no state or needs a snapshot counts as no source. A silent one still may be. `status` names the command. |
| A wrong learner was promoted while it quarantined itself. | After a recovery, both other replicas saw one voter, decided to leave, and were promoted in the same millisecond. The shard then had no majority. | A leader with fewer voters than its placement first asks each learner for its report. |
| A replica counted only the incoming voters of a joint configuration. | Found by reading. With an outgoing voter down, its departure ends the outgoing majority for good. A change of membership is also what wakes the resolver. | It leaves only if the membership is not joint, and did not change during its comparison. |

Among survivors with equal logs, a recovery now also prefers one that has not found its rows to be wrong.

## Options that were rejected

- **Check the survivor's rows before the plan.** That takes 15 s for a shard of 450 MiB, for each of hundreds of shards, during an outage. The first snapshot reads the same rows anyway.
- **Let the learner read the membership again before it leaves.** A single voter commits the promotion alone, so the learner can always learn of it too late.
- **Ask for a report before every promotion.** A report can wait 1 s for bodies in flight, which would delay each rebuild. Without a vacancy, two of three voters remain.
- **Remove the wrong replicas in the recovery.** That destroys their rows, which may include those that the survivor lacks. A quarantine keeps them.
