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
| `TestIdleSourceTakesOverTheFetchesOfAHungOne` syncs the receiver's applied state before the wipe | The test was wrong, in about one run of 300. The takeover ended after 0.44 s, but two references were applied after the restart and waited for their grace period of 1 to 2 s. The limit of 1 s is unchanged. A second review confirmed it: the check is unchanged below 1,000 bad copies, and above that the verification gives no more detail. |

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
| 269 | More bad copies than the faults explain. | The checker was wrong: rot had damaged 1,030 copies, and a verification lists only 1,000. Each listed copy must still be a damaged one, and the rest are bounded by their count. A second review confirmed it: the check is unchanged below 1,000 bad copies, and above that the verification gives no more detail. |

`test/guards` passed its overlay only to `go test`, so a test that builds a server kept the guard. It now uses `GOFLAGS`.

## Second review of changed tests

Another model, which had written none of these changes, checked them.

| Change | Verdict |
|---|---|
| Seed 500227: late copies | The model was wrong. Only a copy without an answer is exempt, only versions that its source had afterwards are accepted, and the key's other versions must be unchanged. |
| Seed 504685: no move before a rejoin | The harness was wrong, but the exclusion also covered body damage, which keeps the node ID. It now follows only metadata damage. Such a machine is still never moved while it is down. |
| Seed 505159: bodies of zeros | The checker was wrong. The whole body must be zeros, on a machine whose body volume was replaced alone, and the second verification must still be clean. A torn body still fails. |
| `isolateHost` exempts a retired host | The harness was wrong. A host's process ends as it is retired and never restarts, so a later answer comes from the target of the redirection. |
| `findGarbage` adds the block tables | As strict. Stored and referenced bytes must still be equal, and the added sizes come from the references, not from the store. |
| The stalled-download test asserts no eviction | Windows are never evicted, so the assertion had to go. Its replacement was looser: it passed if no window was counted. The test now also requires that over half of the memory is reserved (83 to 98% in eight runs). |
| `iosched`: capped receiver of large bodies, from 131 to 120 and then 105 MiB/s | **Looser, and the test was right.** The ten seeds fell from 136-144 to 126-131 and then 111-131 MiB/s. On the model of Firecracker's limiter, which discards unused tokens at a pause, the throttle learns 164 to 187 of 200 MiB/s and holds that for two minutes. The models of Linux's limiter reach 148 to 168. The regression is open. |
| `iosched`: capped source, from 33 to 32 MiB/s | Looser, for one seed of an intermediate design. The ten seeds give 34.0 to 37.3, so the minimum is 33 again. |
| `iosched`: random pauses | The minimum per seed fell from 852 to 636 MiB/s at one pause per second, because one seed fell from 966 to 824. The other nineteen rose, and the new minimum of the mean, 1,145, is stricter than the old test. |
| `iosched`: pauses per minute after a change of the limit, from 1 to 4 | Measuring a rate again now takes three pauses by design. The limit is now 3. |
