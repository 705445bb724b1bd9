# A rebuild during a planned move put two voters in one zone

**Found by** an independent test at scale.

**Symptom.** node1 was drained to node4 of its zone, and node2 was lost meanwhile. node1 and node4 then both voted until the rebuild ended.

**Cause.** A rebuild starts from the settled voters, so node1 became a learner again. Each placement obeyed the zone rule, but the group's
leader swapped the first ready learner for the lost voter, whatever their zones.

**Fix.** A learner whose zone has an outgoing voter replaces that voter or waits. It fills no vacancy beside it either.

**Cost.** The lost voter is replaced only when its own target has the log.

**Test.** `replica.TestLearnerReplacesTheOutgoingVoterOfItsZone`.
