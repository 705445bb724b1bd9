# Removed voters with a higher generation replaced recovered shards

**Found by** an independent test of [the fix for returning removed voters](bug-removed-voters-form-a-second-cluster.md#removed-voters-stopped-recovered-shards).

**Symptom.** The survivor of a recovery had missed twelve drains. The removed voters resumed while its new peers were down. In 3 or 4 of 8 shards, every
recovered replica was replaced or destroyed, with writes that were acknowledged after the recovery.

**Cause.** A recovery skips 16 generations, and a recovered replica ignored a discarded history only up to its own generation. Above it, the survivor
accepted that history's snapshot, and the other replicas took its membership for their removal.

**Fix.** From cluster version 3 on, the terms of the recoveries decide at any generation. A snapshot of a discarded history is also dropped if its sender has
the ID of a member, because two histories can assign the same one.

| Option | Verdict |
|---|---|
| Skip more generations | It only moves the limit, and `chooseNewVoter` allows for fewer than 256 per placement version. |

**Cost and limit.** None in one history. `status` and the gateways still rank memberships by generation. They preferred a discarded replica with a higher one on
a node that was absent from the recovery and was not removed, as a later test of `status` showed.

**Second fix.** A recovery starts above 256 generations for each placement version, as a recreated group already did. The map counts the moves that the survivor missed, so this is a bound and not a larger guess.
It does not cover moves that the recovered map has lost too. `health.TestRecoveredMembershipOutranksThatOfAnAbsentFormerMember` is its test.

**Tests.** `TestRemovedVotersWithALaterGenerationDoNotReplaceTheRecoveredGroup` and `TestRecoveredReplicaDropsASnapshotOfTheDiscardedHistoryFromAMember`.
