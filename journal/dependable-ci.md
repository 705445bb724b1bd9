# Making CI dependable

**Problem.** CI refused three submissions in a row, each for another test that fails now and then. An independent review of eea5d304
named seven causes. 1,000 tests that each fail once in 2,000 runs refuse 39% of the submissions, so fixing single tests cannot end this.

## Sleeps under Pebble's mutexes

`synctest` does not advance its clock while a goroutine waits for a mutex. Four delays of the metadata's file system can run while Pebble holds one:
the confirmation of a bad sector, the pacing of a failed table operation, that of a corrupt block, and the wait for space.
[Seed 369](bug-simulation-stalls-in-a-media-retry.md) met the first.

| Option | Result |
|---|---|
| No delay in the simulation | Rejected by reading. Pebble repeats a failed compaction at once, so the clock would stop in a busy loop instead. |
| Sleep only below a list of Pebble's functions that hold no mutex | Rejected. The list depends on Pebble's private names, and the table writer's queue has a goroutine of its own. |
| Wake the sleeper from outside when the clock has stopped | Impossible. The runtime ends a process that touches a bubble's channel, condition or timer from outside. |
| Let the runtime count a mutex wait as idle | Rejected. It needs an overlay of the runtime, so a plain `go test` would still stall. |
| Yield, and sleep only for a call stack that has asked 100 times at one instant | Chosen. A bounded retry never sleeps, and an unbounded loop cannot stop the clock. |

An unbounded loop under a mutex still stalls a schedule. That is a hang of the real server too, so the failure is right.
The stall could not be shown again: without the earlier workaround, seed 369 passed 16 of 16 runs with sleeps and 16 of 16 with yields,
because its schedule has changed since. `TestOnlyAnUnboundedRetryLoopSleeps` tests the rule.

## Seeds

Six nodes and five groups, 40 runs of one seed:

| Seeded | Different placements | Different sets of first leaders |
|---|---|---|
| only the network and the faults | 40 | 40 |
| the node IDs too (chosen) | 1 | 8 and 11 in two series; the most frequent in 25 runs |
| the election jitter too | not counted | 13; the most frequent in 23 runs |

Seeding the jitter gained nothing, because the order of goroutines decides which message draws which network delay. The other 50 random draws
of the server select among peers, spread retries or name things. A shared seeded stream would hand them out in that same random order, so they stay as they are.
All scenarios passed with their fixed IDs at the first attempt. The number of schedules no longer depends on the cores.

## The rest

| Cause | Cure | Evidence |
|---|---|---|
| The AWS CLI stores a CRT request after it has started it. | The test starts the CLI through a wrapper whose result waits for that. Its files and checks are unchanged. | With 0.3 s injected before the store, 10 downloads failed without the wait and none with it. |
| Clients and linters were not pinned. | `.ci/run` pins each package from conda-forge. Debian keeps only the newest build of nginx, Chromium and s3cmd, so those are fixed by its release alone. | |
| Every pool was sized for the whole machine, and they ran side by side. | `test/run` runs the simulation, then the other simulated tests, then each package with real processes alone. The guards and the race tests no longer overlap. | |
| `go test` reused a pass of the process tests after the server had changed. | `-count=1`, and `RunWithBinary` makes its result uncacheable for a plain `go test` too. | A second run printed `(cached)` before, and builds the server now. |
| Each guard added its packages to the shared build cache. | The guards use a temporary cache, and run each passing test once. | |
| Test nodes refused uploads while 8 GiB were free. | Temporary clusters reserve 256 MiB, and `.ci/run` checks the free space first. | |
| Expected failures ran three times, and could only fail the run. | They run once. | |

## What the runs found

Every failure so far had a cause, and six of the eight were faults of the server.

| Failure | Rate | Cause |
|---|---|---|
| `TestRecoverySchedules`, seed 9 | 1 of 7 runs | [A restored majority assigned a child's ID again](bug-restored-majority-assigns-a-child-id-again.md) |
| The same, seed 65, in a new round | 4 of about 30 | [Two recoveries recreated one shard](bug-concurrent-recoveries-recreate-a-shard-twice.md) |
| The same, seed 162 | 1 of 240 schedules | The model missed a response in flight |
| The same, six seeds, before a commit | 6 of 192 schedules | A new step of the recovery waited a second time for each silent node |
| `TestCodingSchedules`, seed 120 | 1 of 111 | [A child kept a row without a route](bug-split-child-keeps-unrouted-rows.md) |
| `TestLocalClusterCommands/growth` | once | [`wait-healed --moves` returned early](bug-wait-healed-misses-moves-to-a-new-node.md) |
| A new scenario of coding | 2 of 80 | Two scans counted a linked fragment as missing |
| `TestSnapshotFreesTheStateThatItReplacesOnACriticalVolume` | always | It relied on the space of a recycled log |

## Full runs

| Commit | Machine | Result |
|---|---|---|
| 1602d9e0 | load of 60 to 100 on 32 cores | failed: the space scenario and `growth` |
| 9a2fd225 | 32 cores, mostly idle | passed in 32 minutes: linters 96 s, tests 688 s, guards 489 s, race tests 365 s, and then the expected failures |
| 6d70ada2 | 32 cores, idle | stopped after two failures: a header that [a late fix had removed](bug-decision-precedes-the-commit.md), and `clustertime.TestRequestsFollowThePeriodAndNotTheCallers` |

That test read its count at the simulated instant at which the next round of requests starts. It failed in 0 of 600 runs alone, and in 50 of 50 once it waited for that round.
It now reads 100 ms earlier and requires the exact count, which held in 3,200 runs.

The aim of 25 minutes is missed. The guards take about 170 minutes of CPU time and 22 GB of temporary cache, and the race tests end with five minutes of `internal/control` on one core.
The expected failures of a full metadata volume, of elections under saturation and of a short clock jump did not show their bugs in that run; nobody has looked for the reason.

By then, only seed 120 of the coding schedules had its 200 runs, and one of six runs of all 608 schedules had failed.

## Repeating every guard and test

CI refused 606f8406, which had passed the same script: one guard failed, and the log had lost the reason. `.ci/run` now ends with each failed
stage's tests and their error text (`test/summary`), and a failed guard prints its reason on the next line. `go run ./test/guards -count N` repeats a guard.

These repeats ran on 12 busy cores, with a `GOMAXPROCS` of 2 to 32, on 606f8406 and the commits that followed it. Cheap tests ran more often than expensive ones.

| What | Runs | Failures |
|---|---|---|
| 391 guards, each removed | 16,012; at least 30 of 351 guards, and 1 to 29 of the 40 slowest | one guard's test passed without it |
| `test/scenarios` | 13,275 in two series, with a median of 15 and 6 for each test | 3, of two tests |
| `test/simulation` | 5 of all schedules | none |
| The 1,409 tests of `internal/` | 153,424, with a median of 90 | none |
| The same with the race detector | 2,976, with a median of 2 | none |

| Failure | Rate | Cause | Cure |
|---|---|---|---|
| The guard of a recreated group's first term | its scenario passed in 9 of 120 runs without it | The new group sometimes reached the term of the old replicas anyway. How it learned that term was not traced. | A package test with one voter, which fails in 200 of 200 runs without the guard and in none with it. The scenario stays. |
| `TestControlMajorityReturnsAtNewAddresses` | 6 of 400 | One node reported the cluster as healed. Another ran the verification while it still backed off from an old address. | The test waits until every node reaches all others: 0 of 750. |
| `TestEraseDeletedWaitsForQuarantinedMetadata` | 1 of about 100 | `corruptBlock`, which 21 tests use, listed the tables, and a background compaction replaced one before the kill. | It waits for all goroutines first. With yields injected before the kill, 20 of 20 runs failed before and 0 of 20 afterwards. |
| `TestRebuildTimelineHasNoIdleWait`, in a separate series | 1 of about 1,600 | The map took 37 ms to reach every node, because an election [disconnected its tree](bug-election-delays-the-map.md). | Fixed there. |

A guard that survives one run in 100 escapes 30 runs three times in four, so these counts exclude only frequent failures.

Full runs then passed on 3ab80bcb and 7bb5a058, in 42 and 39 minutes on a machine that other tests kept busy.

The 186 tests and 33 guards that were added or changed between 00b0b0c0 and 151a4e7d ran 10,018 times with `GOMAXPROCS=2` on a busy machine, without a failure of their own.
159 tests and 31 guards reached 50 runs. The process tests had 3 to 13, and the large explorations of the start-up model one.
A full run of 2742db86 failed in two tests, both from a changed connection limit, which e29f019d corrected.

Not done yet: repeats of the tests with real processes, 200 runs of each test that has ever flaked, five passes in a row, and a run on 2 cores.
