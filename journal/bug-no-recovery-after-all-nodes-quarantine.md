# No command recovered a cluster whose nodes had all quarantined their metadata

**Found by** an independent test of the disks, as the second half of a bug in which object keys passed for log damage on every node at once.

**Symptom.** All nodes started as new incarnations. `status` said `UNINITIALIZED` and advised `cluster init`. `cluster recover` failed with
`node has not joined a cluster`, although each `metadata.suspect-*` had the map and every replica. A single node with a damaged log ended the same way.

**Cause.** A new incarnation gets its map from the control group, and a recovery of that group had to be planned by a node with a map.

| Option | Result |
|---|---|
| A node takes the map of its quarantined directory by itself at start-up | Rejected. That map may be months old, and a wrong `--data-dir` would start a second history without a question. |
| The node takes its old ID back | Rejected. It may have forgotten votes (I6), which is why it got a new one. |
| Save the map among the quarantine files when the replicas are saved | Rejected. Release 0.4.0 has already marked its directories as saved, and those clusters need the fix most. |
| The recovery reads the map from the directories, and registers each node in place of its predecessor | Chosen. After that one step the existing recovery from quarantined replicas applies unchanged. |

**Fix.** `PlanSuccession` runs when the asked node has no map or is a gateway, and no answering storage node has one. The dry run and the check of the named lost nodes
use the computed map, so neither changes a node. The seeds get the map first, so that an interruption leaves the others able to join.
`status` names the quarantined directory and this command. The cost is one more salvage of each directory, for its map.

A gateway keeps its map in such a failure, since no client's bytes reach its log. The first design missed that: a recovery on the gateway
then advised creating a new cluster. The gateway's map is now one more candidate.

**A loss in the first fix,** found by an independent test of it. One node that had been down still had an older map, so the ordinary recovery ran from that.
It lacked a bucket, a revocation and the child of a split: 15 of 40 objects got 404 under `HEALED`. Now each recovery of the control group asks the nodes without a map,
and takes a quarantined map that continues the asked node's. Refusing and naming the node to stop was simpler, but would give up that node's replicas.
`TestRecoveryPrefersAQuarantinedMapToThatOfALaggingNode` shows it.

A second independent test showed the same loss if that node still runs release 0.4.0 and gets the command. No later release can change its plan, so the refusal that names it, and the manual, ask for its upgrade first.

An audit of the version gates found that this path raised a held version 3 without a word, and beside nodes of that release. It now makes the same check and announcement as the ordinary one.

**Result.** Release 0.4.0 was made to quarantine the metadata of three nodes with 7,190 objects. This build recovered the cluster in 2 s, and all 200 objects with bodies were read back.

**Tests.** `TestRecoveryAfterEveryNodeHasQuarantinedItsMetadata`, `TestRecoveryResumesAfterOnlyTheMapWasInstalled`,
`TestNodeWithQuarantinedMetadataRecoversNothingBesideAMember`, and a round of `TestRecoverySchedules`, which found [another bug](bug-concurrent-recoveries-recreate-a-shard-twice.md).

**Limit.** The recovered control group starts from the map alone, so it has no results of earlier bucket calls.
