# A shard that did not fit kept its node's other shards behind

**Found by** an independent test of [the level after a failed snapshot](bug-compactions-do-not-fit-a-small-volume.md). No release had the bug.

**Symptom.** One shard of 77 MB kept its node critical with 54 of 64 MiB free, and five small shards stayed at two copies, in two of two runs.

**Cause.** A failed snapshot of one group set the level of the node, and each retry renewed it. That level refused the entries, bodies and snapshots of every group.

**Fix.** Those refusals use the measured level. The node still reports the critical level, so a write that needs it gets 507 instead of 503, and replicas move away.
At that level each replica pauses between two snapshots, which bounds the attempts of the one that does not fit. In the same case the five shards were healed in 45 of 45 samples.

| Option | Why not |
|---|---|
| Report a level for each group | It changes a peer message. |

**Cost.** Each attempt fills the volume for a moment. They take up to a fifth of the time, unless one lasts over 14 s. With another voter down, the small shards also answer 507 to new data.

**Test.** `TestShardThatDoesNotFitOnAVolumeLeavesTheOtherShardsComplete`.
