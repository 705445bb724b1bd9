# Fault tests

The tests in `test/process`, `test/scenarios` and `test/guards` were written after the product, from its promises and
from reading the code, by someone who had not written it.

## Faults found

None lost an acknowledged write or returned wrong bytes. The first could have reduced the copies of a chunk.

| Fault | Cause | Fix |
|---|---|---|
| `wait-healed` succeeded, and a retiring member could leave, while a node knew that a file was truncated. | Damage required a scan at once, but dropped the index rows only after rereading the file. The scan finished in between and found nothing. | A replica is incomplete while the chunk store has unresolved damage. |
| `status` called a chunk lost and suggested a write-off while a running node had it. | The node had been replaced and came back with its bodies but new metadata. Its new ID was in no membership, so nobody asked it. | When all sources fail, backfill asks the later incarnations of gone hosts. |
| A holder never replaced a copy that peers kept refusing. | Its recheck compared the body with its own index row, which agreed with the wrong bytes. | The recheck uses the committed reference. |
| A node with a missing or truncated Pebble table, or without its marker files, never started again. | Pebble does not mark these errors as corruption. | They set the metadata aside too. |
| GETs on other nodes failed after 10 s while a leader's body disk hung. | The leader returns the first chunk with the lookup. Its Raft group was healthy, so nothing moved. | After 1 s the gateway asks for the reference alone. |
| A source with a hanging disk delayed backfill by 121 s. | The fetch timeout is two minutes, to allow for the source's rate limit. | The source times out after 5 s on its disks. A shorter timeout at the receiver would have discarded bytes that the rate limit had already admitted. |
| `wait-healed` succeeded while a wiped node refused every request as uninitialized. | Seen once, without a log. Leaders can fill a registered node's replicas before its join is answered, and health did not look at the map. | A voter without a map is a defect. |
| `status` did not name an object that had no reachable copy. | Only `object damaged` did. | The problem lists some of them. |
| Reads could queue without bound on a leader that could not commit in its term. | Found by reading: only a running ReadIndex round removed abandoned reads. | A full queue drops them. |

## Wrong guesses

- `TestAnsweredCheckStillRefusesShorterLogs` looked as if it would pass without the vote gate. It failed 20 times in 20,
  so it stayed. The gate's other half (no vote behind the marker) and the term increase had no test, and now have.
- With a wiped node reusing its ID, the A/B/C test still passed, because every new replica runs the start-up check.
  The two guards overlap, so the new ID has a test of its own.
- The first failover benchmark reported 79 ms for a pause. For the first 5 s of a new cluster the last node to start
  leads no shard, and that was the target node. The benchmark now waits until it leads its share.

## Crash at each step

The target node loses power before its first write or sync, then before its second, and so on, in one cluster. Goroutine
order is not fixed, so step numbers vary between runs and the enumeration is not exhaustive. Runs had about 25 steps
for a snapshot, 11 for backfill, 15 for collection and up to 74 for a swap.

## Failover

`kavrel-bench failover --dir /dev/shm --peak-duration 2s --duration 4s`: six nodes on tmpfs and 16 cores, 70% of the
closed-loop peak, no client retries. The target node led 8 of 48 shards. The machine was busy with other work (load
average 54 to 231 on 32 cores), so the peaks were low.

| Fault | Bodies | Offered PUT/s + GET/s | Failed requests | Slowest request, ms |
|---|---|---|---|---|
| SIGKILL | 64 to 256 KiB | 2,618 + 1,306; 2,614 + 1,339; 2,452 + 1,232 | 0; 0; 0 | 140; 156; 134 |
| SIGSTOP | 64 to 256 KiB | 2,725 + 1,213; 1,829 + 869; 2,824 + 1,303 | 0; 0; 0 | 2,827; 1,683; 1,748 |
| SIGSTOP | 4 KiB | 5,616 + 2,354; 6,219 + 2,620; 5,790 + 2,437 | 0; 0; 0 | 1,720; 1,733; 1,836 |

A pause costs the 1.5 s leader timeout plus one election.

Those rates were too low to reach a gateway's limit of 1,024 active writes. Three nodes concentrate the load on two
gateways, and there a pause at 8,924 PUT/s of 4 KiB failed 8,814 writes with SlowDown, for healthy shards too. A higher
limit would lengthen the queue under overload. Instead, a call whose shard has answered nothing for 200 ms stops
counting, up to one call per 128 KiB of the gateway's memory. With that change:

| Nodes | Fault | Bodies | Offered PUT/s + GET/s | Failed requests | Slowest request, ms |
|---|---|---|---|---|---|
| 3 | SIGSTOP | 4 KiB | 8,167 + 3,555; 10,797 + 4,487; 11,451 + 5,009 | 0; 0; 0 | 1,740; 1,891; 1,947 |
| 6 | SIGKILL | 64 to 256 KiB | 3,417 + 1,395; 3,449 + 1,424; 3,901 + 1,625 | 0; 0; 0 | 107; 105; 147 |
| 6 | SIGSTOP | 64 to 256 KiB | 3,544 + 1,473; 3,582 + 1,544; 3,632 + 1,554 | 0; 0; 0 | 1,647; 1,717; 1,733 |

On 32 idle cores the peak is higher, and at about 6,000 PUT/s of 64 to 256 KiB the same command fails thousands of writes with
SlowDown (`docs/performance.md`). Goodput after the fault is 3,100 to 4,200 a second for seconds, so this is more than the
stalled shards. It does not happen with 4 KiB bodies at 14,700 a second. Measuring the peak for 10 s instead of 2 changed
nothing. Without a fault, a closed loop gave 6,943 a second for 2 s and 4,445 for 12 s, so the machine's capacity varies
by more than the 30% of headroom.

**The cause was the test machine's memory.** Twelve `dd` writers filled the tmpfs at 5,288 MiB/s for the first 6 GiB, then at
2,031 to 2,124 MiB/s, and at 9,872 to 13,703 MiB/s when they reused pages that had just been freed. The host takes free pages
back from the guest, and supplies new ones at about 2 GiB/s. Three copies of 160 KiB at that rate are 4,370 PUT/s, which is the
goodput of the "collapse". The peak was measured on pages that were still resident, and the fault came about when they ran out.
As a control, a ballast file was written first and then truncated just ahead of the benchmark's use. Alternating runs:

| Memory | Fault | Offered PUT/s | Goodput after the fault | Failed requests | Slowest request, ms |
|---|---|---|---|---|---|
| New | SIGKILL | 7,024; 6,643; 5,195 | 4,211; 4,574; 4,424 | 15,106; 7,304; 0 | 4,342; 3,037; 1,216 |
| New | SIGSTOP | 6,486; 4,919; 6,524 | 4,461; 4,418; 4,175 | 7,473; 0; 9,023 | 3,556; 1,718; 3,705 |
| Resident | SIGKILL | 6,131; 6,542; 5,660 | 6,105; 6,542; 5,631 | 0; 0; 0 | 126; 125; 268 |
| Resident | SIGSTOP | 6,294; 5,037; 5,561 | 6,281; 5,038; 5,542 | 0; 0; 0 | 1,637; 1,730; 1,703 |

The same limit was suspected in the tmpfs throughput, wrongly: with resident memory, 4 s runs gave 7,331 to 9,693 PUT/s, as before.

## Process tests on starved cores

On two cores that other programs also saturated (load average 70 to 145 on 32), two wipe tests of `test/process` exceeded their
heal timeout of two minutes. In the upgrade test, repair ran at its floor, which allows a backlog eight minutes. The timeout is
unchanged. The package now runs one cluster per two cores instead of one per core. On two cores, the upgrade test then took 92 s.

Both were repeated after repair had changed, on two cores of a machine with a load average of 30 to 150. No heal timeout was exceeded.

| Test | Also on those cores | Result |
|---|---|---|
| `TestThreeNodesAreWipedInTurnUnderLoad` | other tests or two busy loops | 18 of 18 runs passed, in 11 to 53 s per cluster. |
| `TestReleasedClusterUpgradesAndReturnsUnderLoad` | only the machine's load | It passed from both releases, in 170 and 159 s. |
| The same | two busy loops | The limit of 20 minutes for the run ended it in its tenth step, after both wipes. Its load continues during each step, so slow steps add data to verify. |

## A guard that was detected only by chance

`TestStartDefersTheCheckOfSealedSegments` sometimes passed without the rule that unchecked segments count as unresolved damage, which failed a run of the guards.
The rule now has a test without any damage, `TestUncheckedSegmentsCountAsUnresolvedDamage`.

## Two failures that did not repeat

Each of these tests failed once, and no output was kept. They were repeated on 1d27b62 and on later commits, with `GOMAXPROCS` from 1 to 8,
on saturated cores, and a few times under the race detector. Neither cause was found, and both tests are unchanged.

| Test | Runs, all passed | Finding |
|---|---|---|
| `TestWipedNodeRebuildsAloneOnlyIfItKeptItsBodies` | over 3,000 | The wiped node got 2 or 3 shards in 200 runs; the limit is 4. |
| `TestRebuildTimelineHasNoIdleWait` | over 350 | In 2,476 rebuilds, no stage took over 35% of its limit. |

The suspect for the first was `findSuccessors`, which takes any stored body for a kept one. But an empty node stores no body before it has a
replica, and one update plans all its replicas. Nor does the node's adoption of kept bodies race with that plan: it took all 12 shards back with 1 and 20 ms of disk latency.

A later series ran three to seven test processes at once on two cores of a loaded machine. It added two tests that had also failed once, and found no cause either.

| Test | Runs, all passed | Finding |
|---|---|---|
| `TestWipedNodeRebuildsAloneOnlyIfItKeptItsBodies` | 485 | |
| `TestRebuildTimelineHasNoIdleWait` | 74 | In 592 rebuilds, no stage took over a third of its limit. |
| `TestLocalClusterCommands/media`, after a connection reset | 11, and 135 of its command | Its S3 clients use only a node that is never wiped, and their idle connections are closed at each restart. |
| The tests of Pebble's manifest | 24 in `metastore`, 9 of the scenario | The test that failed was a draft, so it could not be repeated itself. |

## Two tests that failed on a loaded machine

| Test | Failure | Cause | Change |
|---|---|---|---|
| `TestSlowUploadsAllSucceedAndDelayNoFastOne` | SlowDown for 16 uploads, in one of about 190 runs | 1,124 uploads started at one simulated instant. The Go scheduler could admit over 1,024 before any had blocked, so the limit rightly applied. | They start a nanosecond apart, as do those of `TestDelayedSpoolRefusesNoRequest`. Both still fail if a waiting upload counts as active. |
| `TestLogoutEndsTheCookieAndTheLink` | The first page had no console, once | Unknown, because the harness ignored a failed navigation. It did not recur in 148 runs, with starved cores and changing addresses. | A failed navigation fails the test with its error. It is repeated only if Chromium itself aborted it, which is the suspected cause. |

## A second review of changed tests

It was independent of these changes.

| Test | Change | Result |
|---|---|---|
| `TestMissingBodyDoesNotAbortAnAcknowledgedIntent` | expects a write-off to fail | It only added a check, but accepted any error. It now requires the reason. |
| `TestLeaderServesNoCachedRowAfterAWriteOrASnapshot` | waits until the cluster is healed | As strict: the read directly after each write remains, and a second one follows the wait. |
| `TestExpiryThatWasPlannedUnderADeletedRuleIsRefused` | the same | As strict: the wait precedes the set-up, and the assertions are unchanged. |
| `TestForwardedBodyIsDurableWhenAcknowledged` | one resent body fewer | As strict for durability. The count is still exact, and omits only the attempt on the dead node, which depended on timing. |
| `TestWritesWithUnscheduledLogSyncsStayWithinTwiceTheirLatency` | sets `HasLog` | Same bounds. The case that it dropped was a [bug](bug-log-on-another-partition.md), whose fix has its own test. |
| `TestChangedLimitIsLearned` | 3 pauses in each of three minutes instead of 1 | It allows 3 in all again. They cannot be spread, because one measurement takes three. |
| `TestRandomPausesAreNotTakenForALimit` | a minimum of 636 and then 840 MiB/s instead of 852 | One seed misses the original bound by 0.02%, for an [open bug](bug-random-pauses-are-taken-for-a-limit.md). Each seed without a false limit must now reach 1,096. |
| `TestRecoveryAtVersion1RecreatesNoShardThatANodeStillHolds` | three helpers were extracted | As strict: the same commands in the same order, and every error still fails it. |

The first three tests fail without each of their five guards.
