# Simulation

## Problem

Membership changes, the start-up check and recovery had only been tested one fault at a time. The aim was many overlapping
faults on the real code, at about a second of CPU for each schedule.

## Choices

- **A crash copies the disks and abandons the process.** Goroutines cannot be killed. The machine continues on a copy of
  its file systems, taken while no disk operation can start, and the old node closes on the originals without a network.
- **One process per schedule.** Pebble keeps channels in process-wide pools, and a channel belongs to one bubble, so
  bubbles cannot run in parallel. A process also turns a panic or a hang into a report with a seed. It costs 13 ms.
- **No latency on the metadata disk.** Pebble waits for a log sync while it holds a mutex, and a goroutine that waits for a
  mutex stops the simulated clock. The marker write after each sync is delayed instead, and crashes are triggered
  from inside a disk operation to reach the window before a sync.
- **Seeds fix the schedule, not the run.** Determinism would need control of the Go scheduler and of map order.

A schedule costs 0.5 to 1.1 s of CPU, depending on the machine's load. The profile is flat. TLS handshakes were the largest
part, 21%, and are 14% without the post-quantum key exchange, which the schedules' processes turn off.

## Faults found in the product

Each fix has a test that failed before it.

| Symptom | Cause | Fix |
|---|---|---|
| A shard lost its majority permanently, although only one machine was wiped (twice). | One voter was lost and one gone, with a single target. The lost one was swapped out and the gone one stayed. | The planner and the leader both replace gone voters first. |
| Two replicas differed at one index. | Pebble takes a damaged last manifest record for an unfinished write. It dropped a flushed table and replayed the newer log, so the marker matched. | A checksum of the manifest's synced bytes, kept in a file name. |
| A shard never elected a leader again. | Two rebooted voters accepted only the longest log, and its holder was rolled back and did not campaign. | It campaigns if its log is ahead of a majority of intact voters. |
| The same; found by reading the code after that failure. | The log to reach was a learner's, or an unsynced tail that its holder then lost. Power losses alone cause both. | Only voters count, each with the shortest log that it has reported. |
| A node did not start after an ordinary power loss. | Pebble syncs the directory once for a new manifest and the marker that names it. Only the marker survived. | The directory is synced before the marker is created. |
| Groups stayed at two voters. | A node was draining and another was removed, which left no target. | A draining node is a target if fewer than three others remain. |
| A disk stayed out of service after a metadata wipe. | The volume was full, so the new label could not be written. | The disk serves under its old label. |
| `log entry 1 is missing` at start; the gap could also be silent. | A deleted write-ahead log went unnoticed if a newer file survived. | A record of each log, which needs no sync of its own. |
| A node exited while it started. | A damaged segment was deleted during its check. | Maintenance repeats the check. |

The start-up check also no longer counts the answer of a voter that is known to be rolled back. With five voters, that
answer could stand in for the only one that still had a write. `TestAnswerOfARolledBackVoterDoesNotCountAmongFive` covers it.

Not fixed:

- **A node refuses to start on metadata and bodies of two different incarnations.** This is the guard against foreign disks, and
  its message says what to do, so the simulated operator empties the body directory.

## Mistakes in the tests

- The checker's timeout ran on the simulated clock, so a search over many concurrent reads of one key never ended. The check now
  runs outside the bubble, and each burst has its own key.
- `verify` reused a connection that a fault had broken, and clients kept addresses of removed machines.
- A planned move adopted a rotted, stale body after `verify` had been clean. Only the scrub is promised to find that, so short
  schedules verify once instead, and that may report only the copies that a fault damaged silently.
- A write right after a full disk was freed got 507, because a node measures its free space every 2 s. That time is now part of the fault.

## Can it fail?

| Guard removed | Failed schedules |
|---|---|
| Sync of a body | 13 of 40 |
| Sync of the Raft log | 14 of 40 |
| Majority of receipts | 9 of 40 |
| ReadIndex before a query | 5 of 40 |
| Refusal of shorter logs after the start-up check's answers | 0 of 40; 8 of 120 with a fault that combines a lagging node, a rollback and an election |

Independent faults rarely line up three conditions. The lost majority and the election deadlock each appeared once in 3,800 schedules.

## Multipart objects, locks, expiry and DeleteObjects

The scan for expired versions is hourly, which is too long to simulate often. But a replica also scans when it first leads
after its start, so faults cause scans, and a final kill of all nodes forces one. The 5 MiB minimum of a part was kept
instead of made a setting for tests, so few schedules pay for it.

| Injected bug | Failed schedules of 24 |
|---|---|
| A deletion ignores the lock | 19 |
| An abort keeps the upload | 22 |
| A completion ignores the ETags | 22 |
| A completion swaps two parts | 2 |
| DeleteObjects skips its second shard | 7 |
| Expiry ignores the prefix | 16 |
| Expiry ignores the tag | 19 |
| Expiry deletes nothing | 4 |

Without them, seeds 1,000 to 1,999 all passed. Whether schedules reach a change of an object between the scan and its
command was not measured.

## The long run

15,866 schedules ran on 16 shared cores in 30 minutes, while fixes and new kinds of fault were added. Their register clients
had 2.7 million successful operations, and no history violated linearizability.

| Code | Schedules | Failed | Ended by Pebble's panic after an injected sync error |
|---|---|---|---|
| Before the fixes of voter order, drain and manifest checksum | 5,810 | 8 | 6 |
| After them | 10,056 | 2: the deleted log, and the early write above | 5 |

Another 1,800 or so starts failed in their setup on a commit that had broken the S3 client's bucket creation, and are not counted.

Six schedules passed with `-race` and four threads. An earlier crash of the race detector in the runtime's timers did not recur; the
simulated network arms only timers that lie in the future. Clusters have at most 12 nodes, so the failure detector's limit of 14
probes of down nodes is not reached.

## Repeating the whole suite

After one failure in CI, `go test ./...` ran in a loop on eight machines of two and eight cores. Eight of the first 43 runs failed,
for two reasons, both in the tests' own code.

| Failure | Cause | After the fix |
|---|---|---|
| Seed 72 stopped its clock until the timeout, twice | After an injected sync error, Pebble panics with its commit mutex locked. The simulated process then closed the database in a deferred call, which waited for that mutex and hid the panic. | Of 3,000 runs of that seed, 9 hung before, all in `DB.Close`, and none after. Another 39 ended in the known panic before, and 42 after. |
| "Address already in use", six times | Random test ports went up to 32,767, and those machines start their ephemeral ports at 16,384. | Ports stay below 16,384. |

The next 51 runs passed, 33 of them on two cores.

## The race detector's crash

CI then failed with a segmentation fault in `internal/control` under `-race`, a step that the loop above had left out. It recurred
in 2 of 21 local runs. The same crash had been seen twice before and was put down to timers of zero duration, which were removed.
That was a wrong guess about its extent.

Go 1.26 gives all timers of a bubble one race context. A timer that is already due when it is armed, or when its channel is read,
runs on the caller's thread, so two threads can use that context at once and corrupt its shadow stack. A program of 32 goroutines
that only reads due timers crashed in 10 of 10 runs, as did one that calls `time.AfterFunc(0, ...)`. So no rule about durations
avoids it. Go 1.27.3 uses the processor's context, and neither program crashed in 10 runs. The report upstream is golang/go#78156.

| Option | Verdict |
|---|---|
| One processor for the race tests | It avoids the crash, but tries fewer interleavings. |
| Move the module to Go 1.27 | Every figure was measured on 1.26, and the product is not affected. |
| Run only the race step on Go 1.27.3 | Chosen. The tests and their parallelism are unchanged. |

Looping both steps beside 4,000 new schedules found two more faults of the tests.

| Failure | Cause | Fix |
|---|---|---|
| Seed 201022 failed instead of being skipped | It is the known panic of a log rotation. When a full memtable starts the rotation, Pebble's deferred unlock is a fatal error, and the runtime prints the panic's address instead of its text. | The address of the injected error matches too. |
| A test of the load generator had four unsent listings | It allowed two seconds of real time for overdue operations, which an overloaded machine exceeded. | The timeout is a parameter, which those tests disable. A review showed that they then missed a default of zero and a dispatcher that oversleeps, so each has a test of its own. |

Of those and 6,000 more schedules, 12 ended in that known panic and the rest passed.

## 10,080 schedules at e093b63

Seeds 1,000,000 to 1,010,079; one failed. In seed 1008797 the simulated clock stopped, and 15 of 16 repeating processes hung too. Pebble's table
statistics job read a corrupt block, did not call `DataCorruption`, and started again at once: 300,000 log lines in 40 s. A real node would
have done that until the metadata scrub reached the file. The store now reports a corruption error from `BackgroundError` too; 32 repeats pass.

Two first tests passed without the fix: a corrupt properties block and a corrupt range deletion block are both reported. The unreported read is the
estimate of how much of a lower table a range deletion covers. Left: by its source, the job also spins while a read fails with an I/O error.

At 74caebf, the same 10,080 seeds pass, and none is skipped.

## Automatic splits

With `-simulation.auto-split`, a coding schedule takes about 20 s of CPU, against 8 s without. 136 of 137 passed. The other, with 8 nodes and over 64 shards, reached the timeout of four minutes
after 187 s of CPU with its clock advancing, and passed when run without that timeout. So CI does not set the flag.

## Repeating CI's seeds

A seed does not fix a run, so a seed that fails one run in twenty needs dozens of passes to show. Repeats found two bugs of the product, in
[seed 130](bug-child-links-a-bad-copy-again.md) and [seed 196](bug-parent-collects-before-the-child-links.md). They and schedules with forced kinds of fault also found these mistakes in the checks:

| Failure | Cause | Fix |
|---|---|---|
| Seed 148: a replica's sum differed from its rows | A wrong row was written to a pending child, whose reset then deleted it. That subtracts its hash, so that the replica stays suspect, as designed. | For a child on that machine, the check also accepts exactly that difference. With the fault aimed at pending children, 36 of 93 schedules had it, and all healed. |
| A check's own read got an injected error | A wiped node starts during an outage of its metadata device, because it reads nothing. | The checks skip that node during the outage. |
