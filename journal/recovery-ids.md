# A recovery has an ID, and keeps one history

## Problem

Six known issues had one cause: a node inferred from version numbers, epochs and per-node records which history it should follow, and a recovery merged all that it could see.

| Symptom | How it was known |
|---|---|
| Removed voters served again after a restart, and both sides served if each had removed the other. | Three expected-to-fail scenarios |
| One node that was restored to before a recovery stopped the recovered control group. The next merge brought discarded keys back. | An expected-to-fail scenario |
| A recovery made a revoked key valid again. The diverged control group continued from its survivor's map, and the other history's map descended from that one, so there was one head and no merge. | Real processes: 403, and then 200, in 3 of 3 runs |
| The plan announced the loss of keys for each diverged control group, with the same words whether any was lost or not. | Simulation |

Each earlier patch ([1](bug-recovery-supersedes-a-restored-branch.md), [2](bug-restored-node-stops-a-recovered-group.md), [3](bug-removed-voters-evict-the-survivor.md)) added a record from which
to guess the operator's intent. The maps do not contain it: a mistaken recovery of an isolated node and a deliberate one leave the same two maps.

## Decision

The operator decides once, and the map records that decision under a random ID.

- The handshake compares the last ID. Nodes that differ can only fetch each other's map, so one side cannot vote in, stop or evict the other.
- A node without the ID takes it, ignores it or is excluded, by the three rules in `internal/control/exclusion.go`. An exclusion is a synced row. The process keeps running,
  because `cluster export` and `cluster recover` need its admin address. The objection to a durable refusal had been that nothing could end it.
- The recovery keeps one map, and takes only restrictions from the others. They commute and never grant, so no fork version is needed, and the table of every record's last change is gone.
- A proxy's header fences the nodes that never meet a recovered one. Nothing on the nodes can.

| Option | Verdict |
|---|---|
| A new cluster ID, as after etcd's restore | The body disks' labels name the cluster, and a recovery of one shard would exclude every node that is merely down. |
| Exclude the answering nodes of the discarded history too | They are voters of shards that have not diverged. Those would lose their majority, and then writes, to a decision about the map. So the recovery names their maps, and they take the new one and keep the old for an export. |
| Close every connection when the ID changes | That fails the recovery's own calls, and interrupts all healthy shards of a cluster that recovers one. Only connections of nodes that the new map has ended are closed, and an excluded node closes its own. |
| An excluded node stops its control replica, so that the plan includes that group | After a recovery of one shard, the replica may belong to the live group, and a stop spreads through any member that lacks the ID for a moment. The leader refuses instead, and the plan checks the exclusion. |
| Record recoveries at version 3 without an ID | That needs the deleted mechanisms. A recovery of the control group raises the version to 4 instead, and is refused while the previous release answers. |
| Tombstones keyed by a digest of the key | Exact, but a map of version 3 has only IDs. A tombstone now outlasts the reuse of its ID, and a key that was created again is revoked if the other history has a different tombstone. |

## Wrong guesses

- The survivors of the diverged groups first selected the map. In `TestRestoredControlGroupContinuesFromTheNewestMap`, one diverged shard then discarded 30 keys for a history that had no key or bucket
  of its own. A map that has the buckets and keys of all others now wins, unless the operator names a history.
- An excluded node first kept passing on its changes. A gateway that had only been down fetched them, and was then excluded itself. Such a node now sends its map only to a recovery.
- A merged revocation first copied the other history's tombstone. At version 3 that could equal the record of the key's creation, so a second recovery would have kept the key. It now gets a later version.
- With the version raised, the handshake would have refused removed voters of the previous release before they could learn of their removal. They may fetch the map too, and then refuse requests by their own rules.

## Cost

- An absent member whose map has a change that no answering node had is excluded, where it used to take the recovered map silently. It rejoins with its bodies after one rename.
- The other history's buckets and keys need an export and an import. Its later revocations are only listed by that import.
- Each control voter of a recovered cluster connects every 10 s to each node that was removed in the last 30 days.
- A node's new connections fail between the recovery and its fetch of the map, which the failed handshake starts.
- A revocation is merged only while it is among the last 3,584 to 4,096 of its history.

## Tests

`test/scenarios/exclusion_test.go`, `TestRecoveryOfADivergedGroupKeepsARevocationOfTheOtherHistory`, `TestRecoveryKeepsOneBranchOfAForkedMapAndAllRevocations`, `control.TestMergeTakesOnlyRestrictions`,
`process.TestRecoveryOfTheControlGroupEndsAHeldUpgrade`. The tests that required a merged bucket or key now require it after an import. Those that required a removed voter's exit require its exclusion.
