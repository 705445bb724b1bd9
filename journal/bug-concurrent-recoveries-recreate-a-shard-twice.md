# Two concurrent recoveries recreated one shard twice

**Found by** the recovery simulation, in its new round in which every group starts from a quarantined replica: seed 65, in 4 of about 30 runs.

**Symptom.** A shard stopped with two histories right after its recovery.

**Cause.** The second command made its plan after the first had reset the shard's placement, and so chose a higher generation. On the node, both passed the check
for an existing replica before either had created one. The second then replaced the first one's replica, which had already served and added a member.
A write in those 20 ms would have been lost.

**Fix.** A node recreates a group for one command at a time, and refuses the other. Seed 65 then passed 40 of 40 runs.

Requiring the planned placement version would also cover a step that arrives after the first replica has moved on. It was not built:
the reconciler changes every placement as soon as the control group is recovered, so each first attempt would fail.
That case needs a second command that stalls for the length of a whole move.
