# A small metadata volume caused endless moves

**Found by** an independent test of healing.

**Symptom.** A node joined with a metadata volume of 176 MiB, too small for its share of 32 shards. It got eight replicas and lost them
again about every two seconds. The map reached version 600 in 190 seconds, without load.

**Cause.** A full volume [loses its replicas](bug-full-metadata-volume-keeps-replicas.md). That freed it, and the rebalance refilled it,
because the planner knows no metadata sizes.

**Fix.** The control leader limits such a node to half of the shards that it had when its volume became full, and halves the limit at
each repetition. Rebuilds, drains and replacements for lack of body space ignore the limit. It ends when the volume grows, or after 24 hours.
Undoing the evacuation of settled groups would not have ended the loop, because a full target of a running move is replaced too.

**Cost.** The limit is in memory, so a new control leader or its expiry causes another attempt, of at most log2(shards) + 1 cycles. A node whose volume
another program filled for a short time can stay below its share for 24 hours. While a limit exists, the leader asks all nodes for their usage once a minute.

**Tests.** `TestMovesEndIfMetadataVolumesAreTooSmallForTheirShare`, `TestReplicaLimitEndsWithALargerVolumeOrItsLifetime`, `TestReplicaLimitDoesNotBlockARebuild`.
