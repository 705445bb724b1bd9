# Review of the fault handling of cluster version 2

A model that had not written the code read it for lost writes, wrong answers and leaks, mostly where two mechanisms meet.

## Faults

| Fault | Fix | Test |
|---|---|---|
| With one voter absent and one slow clock, an expiry backdated its delete marker, and the version below it was deleted 30 days early. | The leader plans at the earliest time, but stamps `Expire` with the latest. | `TestSlowClockDoesNotBackdateTheDeleteMarkerOfAnExpiry` |
| A recreated group began at term 1. An older quarantine file then outranked every survivor, and the next recovery lost all writes since. | The first term follows from the generation. | `TestRecoveryPrefersARecreatedGroupToAnOlderQuarantinedReplica` |
| A second server with a new data directory and the same name adopted a body disk that was in use. | A lock, which a drained or failed disk releases so that it can be unmounted. | `chunkstore.TestSecondStoreDoesNotAdoptADirectoryThatIsInUse` |
| A restore published 4 of 4 multipart objects that had been replaced at the same size. | The backup saves the part sizes, and the restore computes the ETag. An MD5 in the backup would read every such object in each backup instead. | `clients.TestRestorePublishesAMultipartObjectOnlyWithItsSavedData` |
| After a power cut that one of six nodes did not survive, the others failed `/readyz`. | A check that waits for an absent node counts only if all the node's shards wait. | `TestNodesThatCanServeAreReadyAfterAPowerCutThatOneNodeDoesNotSurvive` |
| Keys and bucket settings never got 507. | Keys, CORS rules and tags do. Lifecycle rules, locks, ACLs and policies are exempt, because they free or protect data. | `TestEveryRequestThatAddsMetadataIsRefusedBeforeTheVolumeIsFull` |
| The mount check had no timeout. This was not reproduced with a hung mount. | 15 s for all disks together. | `node.TestHungDisksDelayTheMountCheckByOneTimeout` |

One wrong guess: a recovery of the control group does not leave a bucket below the revision that its shards require. It raises every revision.

## Two leaders in one term

The log of that schedule (seed 35) shows the [obsolete membership](startup-check.md#an-obsolete-membership), nine minutes before its fix.
node0 was isolated from 0.5 s and replaced. node1 destroyed its replica of group 2 at 50 s. At 67 s, node2 was restored to its image
of 0.5 s, and within 0.2 s of its start it led term 6, in which node3 had led. Only node0 could have voted for it. The checker was
right. The case is `destroyed_replica` in `multiraft.TestRestoredVoterElectsNoLeaderInAnObsoleteMembership`.

## Tests that were changed after a failure

| Change | Verdict |
|---|---|
| A machine is moved or damaged, never both | The test was wrong, since an empty node at a new address needs the operator. But the exclusion was too wide, and nothing tested that procedure. Body damage applies to moved machines again, and `TestEmptyNodeAtANewAddressJoinsOnceItsPredecessorIsRemoved` is new. |
| A full metadata volume lasts 4 s longer | Sound. No node can notice free space before it measures. The same commit cut the delay from 10 s, 4 s is the documented bound, and the last writes must still succeed without a retry. |
| `failBodyReads` restarts half the time | Stricter for one disk, which must return by itself. But the wait ignored its timeout, and a node with two disks heals without one. A schedule now fails if a disk stays out of service. |
| `TestDrainedNodeKeepsItsBodiesUntilEveryVoterIsComplete` uses EMFILE instead of a hang | Sound: a hung disk must now leave service, and the assertions are unchanged. The hang was left untested, so `TestDrainedNodeWhoseDiskHangsKeepsTheLastCopy` is new. |
| `TestPutReturnsWhenCancelledOnStalledDisk` stalls for 15 s instead of 60 s | As strict. 60 s is now a hang, and 15 s still exceeds all five deadlines together. |
| `TestBadCopyIsQuarantinedUntilReplaced`, `TestCopyReturnsAfterTransientReadErrors` | The tests were wrong: they expected "missing" for a corrupt or unreadable copy. Both still require that the copy does not count. |
| `TestFailedSyncTakesDiskOutOfService` | As strict. It checks each body instead of a count, and also that the disk stays out until a restart. |
| The upgrade test compares only the recorded headers | Looser: it would accept an added retention or version ID. It now compares both ways, and only `Vary` may be added. |

## Simulation

The simulation and the scenarios now fail if an S3 or admin handler panics.

| Seed | Failure | Cause |
|---|---|---|
| 500227 | A copy had unexpected content. | The model was wrong. No attempt had succeeded, and one ran ten minutes later, after its source had changed. Such a copy may now equal any later current version of its source, and must still add at most one version. |
| not recorded | An isolated host answered a request. | The harness was wrong: the host had been retired, and its address was redirected to another. Only that case is exempt. |
| 504368 | A node kept the bodies of a moved shard. | A fault. Every node that it knew had been replaced during its pause, so it never got another map, although the cluster used it as a voter. It now also asks the nodes that have contacted it: `TestNodeThatKnowsNoPresentMemberLearnsTheMapFromThoseThatContactIt`. |
| 504240 | A corrupt copy, without rot. | A fault. A torn write over prefilled zeros has no hole. A footer listed it, the metadata was lost before the punch, and the next start counted it. Recovery now punches it first: `chunkstore.TestTornWriteOverZerosIsGarbage`. |
| 505159 | More corrupt copies than the faults explain. | The checker was wrong. It accepted the holes of a body volume that was restored alone, and those are now prefilled zeros. It accepts bodies of only zeros, and only on such a machine. |
| 507999 | A shard lost its majority with one node. | A fault of the new replacement of quarantined replicas. During a move, the replacement displaced the outgoing voter, which left two. It now fills the vacancy first: `replica.TestLearnerFillsAVacancyBeforeItReplacesAVoter`. |
| 504685 | A wiped node was refused at a new address. | The harness was wrong: the cluster had healed without it, and it was moved before it had rejoined. |

`test/guards` passed its overlay only to `go test`, so a test that builds a server kept the guard. It now uses `GOFLAGS`.
