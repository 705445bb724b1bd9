# Independent promise check

A model that wrote none of Kavrel listed the promises, recorded client histories on separate machines under faults, and
checked the record against each promise. A [second](#second-check), a [third](#third-check), a
[fourth](#fourth-check) and a [fifth check](#fifth-check) followed later fixes.

## Method

Six servers (4-core AMD EPYC virtual machines, 8 GiB ext4 volumes, default flags, 48 shards) and one client machine.
Their network is tunnelled and uses their cores, with a round trip of about 3 ms, so only latency ratios carry over.
A power loss kills the processes and drops every unsynced write. A reboot also deletes the runtime directory.

One schedule of 430 s runs under five workloads at once:

| `kavrel-bench` | Flags |
|---|---|
| `load` | `--preload 4000 --size 4KiB-128KiB --zipf 0 --put-rate 100 --get-rate 500 --list-rate 5 --read-back --check-etag` |
| `history` | `--timeout 3s` |
| `history` | `--clients 64 --interval 100ms --timeout 20s`, which waits for every 503 |
| `history` | `--clients 32 --interval 30ms --timeout 500ms`, which leaves many outcomes unknown |
| `history` | `--clients 4 --interval 700ms --max-size 6MiB --timeout 3s`, for objects of two chunks |

The first two use nodes 0 to 3, because a node whose clock is hours off refuses their signatures. The others start at
second 50 and use all six. The client reaches both sides of every partition.

| Second | Fault |
|---|---|
| 12-44 | Node 4's clock is 3 h ahead and node 5's 5 h behind. Each records a history of its own with its own clock. |
| 46 | Node 1 is paused while its disk image is copied. |
| 58, 78 | Power loss of node 0 for 7 s; of all nodes for 3 s. |
| 98, 133 | Node 0 is cut off for 25 s; nodes 0 and 1 for 20 s. |
| 163, 190 | Node 2 cannot send for 18 s; node 3 cannot receive for 18 s. |
| 216 | Node 4 is paused for 12 s. |
| 236 | 200 bytes are inverted in node 3's segments, and `verify --node` follows. |
| 285 | Node 1 reboots from the image. |
| 316 | Node 2 is wiped, and loses power 5 s into its rebuild. |
| 352 | Power loss of all nodes. |
| 372-403 | Node 5 is cut off and misses writes. Node 0 loses power and node 1 reboots from the image. Node 5 returns 15 s before node 0. |

P4 runs on a second cluster of the same kind: 30 s of baseline, a wipe at the default cap, and a second wipe at
`repair-rate 20MiB`. Each node's upload counter is sampled four times a second.

## Results

The final run used "Record the method and the findings of the promise check", whose last product change is "Follow a
replica that moves during a verification". Two earlier runs of the schedule, on "Add the README and tidy the module
file" and "Do not report a collected chunk as missing", also lost no write and gave no wrong answer.

| Promise | Verdict | Figures of the final run |
|---|---|---|
| P1: an acknowledged write survives | held | 46,500 keys of `load` and every key of the histories were read back; none was lost. |
| P2: a read is current and exact | held | 594,602 operations in four histories are linearizable; Porcupine decided three of them (see below). No wrong answer in 212,500 checked GETs. |
| P3: a minority refuses | held | None of 3,901 requests to a node that was cut off succeeded. Clients that waited got a 503 within 11.1 s. With two nodes cut off, no key was served on both sides. |
| One failed node only delays the others' clients | held | No request of the clients with a 20 s timeout failed. The slowest took 2.1 s. |
| P4: latency within twice the baseline | held, with little margin at p99 | Worst ratios 1.26 at p50 and 1.87 at p99. |
| P4: upload under the cap | held | At most 19.5 MiB/s in any sampled second at a cap of 20. |
| P5: every copy within ten minutes | held | Healed at most 25 s after each fault that the node could notice, and 15 s after the last. `verify` found 604,209 good copies and no bad one. |
| A wiped node needs only its usual command | held | In every wipe. |
| I8: no clock is trusted for safety | held | None of 32,982 operations failed around the jumps. Both skewed nodes' own histories pass. |
| README | held | From a fresh clone: `kavrel dev`, `aws s3 mb`, `aws s3 sync`, `kavrel status` and `go test ./...` (85 s). |

On an earlier commit, a policy and an ACL grant got NotImplemented, a read-only key for one bucket could neither delete
nor list another, and the macOS binary built.

### Latency during a rebuild

Each cell is p50 / p99 over the baseline's, on all shards. The wiped node held 2.1-2.5 GiB, and 3.6 GiB in the second wipe.

| Commit | Load | Default cap: heal | PUT | GET | 20 MiB/s: heal | PUT | GET |
|---|---|---|---|---|---|---|---|
| "Add the README and tidy the module file" | A | 12 s | 1.17 / 1.27 | 1.14 / 1.55 | 39 s | 1.21 / 1.58 | 1.18 / 1.47 |
| "Fence the absent leader in a start-up check of five voters" | A | 11 s | 1.13 / 1.26 | 1.16 / 1.75 | 38 s | 1.16 / 1.37 | 1.15 / 1.33 |
| "Do not report a collected chunk as missing" | B | 25 s | 1.01 / 0.94 | 1.02 / 0.76 | 37 s | 1.00 / 1.75 | 1.06 / 1.38 |
| final | B | 24 s | 1.03 / 1.22 | 1.03 / 1.47 | 37 s | 1.21 / 1.75 | 1.26 / 1.87 |
| final | A | 17 s | 1.23 / 1.09 | 1.21 / 1.20 | 38 s | 1.01 / 0.98 | 1.02 / 0.95 |

A is 200 PUT/s and 500 GET/s of 64-256 KiB. B is 800 PUT/s and 1,000 GET/s of 48 KiB. No request failed. The baseline is
noisy: against the 43 s between its two wipes, the third row's second wipe has p99 ratios of 2.35 and 2.15, above the bound.

### Soak

The soaks shared one 8-core machine. The 30-minute ones ran on "Add the README and tidy the module file".

| Soak | RSS per node | Goroutines | Descriptors | Disk |
|---|---|---|---|---|
| 30 min; 5,000 keys, 48 overwrites, 12 deletes and 200 GETs a second; three nodes, `--memory 512MiB` | 394 MiB at minute 6, 398 at the end | 164-184 | 43 to 56 | Bodies per node: 1,425 MiB at minute 6, 1,618 at the end. Metadata: 64 to 74 MiB. |
| 30 min; `faults --kinds none --interval 50ms`; five nodes, 2 GiB | 463 MiB at minute 8, 721 at the end | 187-213 | 50 to 77 | Grows, because 15% of the operations add a key. |
| 25 min; `faults --seed 2 --interval 50ms`, with the fix of fault 1 below | 113-529 MiB; restarts reset it | 217-289 | 63-110 | Grows likewise. |

The last one repeats the seed that failed at its 127th fault, and passes: 216 faults and 422,199 operations.

With a fixed set of keys, memory and goroutines level off. Disk use stops following the writes at minute 5, but still
creeps by 8 MiB a minute, 4% of the write rate; a segment's headers stay until it is empty, which may explain it. Descriptors
grow slowly too, and the cache of segment files bounds its share at 256. With growing data, memory had not levelled off, at a
third of its budget. Thirty minutes do not show where these three end.

## Faults found by the first check

1. **`verify` reported collected chunks as missing.** The soak with faults failed after 14 minutes with "142 missing", all
   overwritten versions about five minutes old. A page lists references and then reads bodies, and collection can delete
   both in between. Up to 64 absent bodies were checked again, but more were taken for a backlog. Shorter runs never reach
   collection. The soak without faults, on the same commit, ended the same way with 2,586 missing; its listed keys were
   also old contended ones. Fixed by "Do not report a collected chunk as missing". On the final commit, four
   verifications passed while 43,000 copies were collected.
2. **`verify` failed when a replica moved.** The rebalance after a rebuild removed eight replicas during a verification,
   which then called them unreadable. Fixed by "Follow a replica that moves during a verification". A verification that
   started during a joint configuration listed both voter sets, so no new replica explained the removal of the outgoing
   one. It lists only the new voters since "Leave the outgoing voter out of a verification".
3. **`go test ./...` failed once from a fresh clone**, in `TestThreeNodesAreWipedInTurnUnderLoad`, with one copy missing
   under load. It matches the fault that "Do not report a write in its grace period as missing" fixed at the same time.

All three were false alarms of `verify`. None lost data or gave an S3 client a wrong answer.

**`kavrel-bench history` could not decide the history of 64 clients.** After a stall, up to 42 operations on one key overlap,
and Porcupine's search is exponential in concurrent reads too, so it ended with "inconclusive". The workload was kept. A
second checker, outside the repository, linearizes each pending read as soon as the value satisfies it. That loses no
linearization, because a read changes no state, and it decides every history in seconds. It agrees with Porcupine on
the other histories and rejected every stale read injected as a control. Nobody else has reviewed it.

`history.Check` has since reduced the reads before Porcupine, without changing any verdict. A read that encloses another of
the same value is dropped. Of a value that is written once, only the earliest return and the latest call remain. Reads of
the absent key, which many deletions can explain, are tried in one order only. A bound on concurrent reads was rejected,
because it would have changed the workload. On one history of 64 clients with three stalls of 2 s (8,251 operations), the
check fell from 9.8 s to 0.1 s. `TestReductionKeepsTheVerdict` compares the verdicts with and without the reduction on
20,000 random histories. The history of the run above was not checked again.

In the first run, the copy of the disk image timed out, so node 1 was restored from an incomplete image. The image is
taken earlier since.

## Second check

Another model that wrote none of Kavrel repeated the check on the same kinds of machine. The fault schedule, the recoveries
and the soak ran on `7fbe721`, "Keep the process within its memory budget in two more cases". P4 ran on `b999118`, whose only
product change since is "Slow the rebuild when it adds rare stalls". No fault that loses data or gives a wrong answer was found.

### The fault schedule

The schedule and the workloads are those above, run once.

| Promise | Verdict | Figures |
|---|---|---|
| P1 | held | 46,500 keys of `load` and every key of the histories were read back; none was lost. |
| P2 | held | `kavrel-bench check` passed all four histories, 598,126 operations, in at most 2 s each. No wrong answer in 212,301 checked GETs. |
| P3 | held | None of 3,908 requests to a node that was cut off alone succeeded. Clients that waited got a 503 within 11.2 s. With two nodes cut off, no key was served on both sides. |
| One failed node only delays the others' clients | held | No request of the clients with a 20 s timeout failed. The slowest took 2.1 s. |
| P5 | held | Healed 18 s after the last restart. The 200 inverted bytes damaged 146 copies, which were repaired 17 s after `verify --node` began. The final `verify` found 602,524 good copies and no bad one. |
| I8 | held | No request failed around the clock jumps, and both skewed nodes' own histories pass. |

`check` now decides the history of 64 clients. The second checker agrees on all four histories, and rejected all 178 stale reads
injected as a control. `load` gave up on 496 of 257,125 operations after nine attempts each.

### Recovery of a lost majority

Nodes 1 and 2 of six are lost for good while 32 clients write unique keys and record each outcome. `cluster recover` follows,
then empty replacements. Node 3 is made to lag first, so that some survivors lack acknowledged data.

| Node 3 | Shards recovered | Acknowledged writes | Lost |
|---|---|---|---|
| Is down for the last 4 s, so it lacks log entries. | 9 | 21,906 | 64 read as absent. All date from those 4 s, and are in the three shards whose only survivor was node 3. |
| Returns 4 s before the loss at `repair-rate 1MiB`, so it has the entries of its 31 s outage but not their bodies. | 10 | 23,366 | 349 answer 503, never 404. `object damaged --lost` names exactly these. |

Both losses are of the kinds that the command announces. Every other write was read back exactly, and the histories that
began right after the recoveries pass, with 46,642 and 40,689 operations and no failed request. Within 20 s the recovered
groups had three replicas again, including the two that lacked bodies. Both clusters ended healed, and `verify` passed.

Two costs showed in the second case. `object write-off` takes one key and about a second, so the 349 took six minutes. Until the
lost chunks were written off, no replica moved to the replacements; the cluster was balanced within 40 s of that.

### Soak

The fixed-key soak above, for 30 minutes, alone on a 4-core machine. None of 477,000 operations failed or was wrong, the
read-back passed, `verify` found 54,507 good copies and no bad one, and no node logged a warning.

| Per node | Minute 5 | Minute 10 | Minute 20 | Minute 30 |
|---|---|---|---|---|
| RSS, MiB | 364-370 | 393-398 | 393-399 | 393-399 |
| Goroutines | 155-158 | 157-160 | 157-158 | 208-242 during the final checks; 146 on the first node a minute later |
| Descriptors | 40-41 | 40-42 | 44-45 | 50-53 |
| Bodies, MiB | 1,365-1,392 | 1,413-1,439 | 1,473-1,538 | 1,553-1,591 |
| Metadata, MiB | 61 | 63 | 67 | 73-74 |

Memory and goroutines level off. Descriptors peaked at 113 in the first minute. Bodies still creep by about 8 MiB a minute and metadata
by 0.5, as in the first check, so the end of that growth remains unknown.

### Latency during a rebuild

**The upload cap held. The latency bound held at p50, and was missed at p99 in 3 of 18 rebuilds**, all at the default cap, with
ratios of 2.01, 2.01 and 2.11. No request failed, and every run ended with a clean read-back and `verify`.

Each run starts a new cluster and wipes one node at second 30, at the default cap, and one at second 110, at a lower cap.
Loads A and B are those above, on six nodes. C is 100 PUT/s and 250 GET/s of 64-256 KiB on three nodes, where every shard
rebuilds. The first wipe loses 1.9-2.3 GiB and the second 3.4-3.5 GiB. Cap, peak and rate are in MiB/s. The peak is one node's
highest upload in a sampled second. The rate is the upload of all nodes over the heal time, which includes the restart.
The PUT and GET columns give p50 / p99 over those of the period before the wipe. The last column compares p99 with the period after it.

| Run | Load | Cap | Peak | Heal, s | Rate | Baseline p99, PUT / GET, ms | PUT | GET | p99 over the later baseline, PUT / GET |
|---|---|---|---|---|---|---|---|---|---|
| 1 | A | 400 | 75.5 | 10.9 | 216 | 98 / 84 | 1.36 / 1.40 | 1.37 / 1.33 | 1.43 / 1.45 |
| 1 | A | 20 | 19.5 | 40.2 | 92 | 96 / 77 | 0.64 / 0.73 | 0.58 / 0.64 | **2.55** / **2.76** |
| 1 | B | 400 | 119.5 | 8.6 | 233 | 29 / 16 | 1.28 / 1.83 | 1.20 / 1.93 | 1.16 / 0.87 |
| 1 | B | 20 | 19.5 | 40.2 | 88 | 46 / 36 | 0.91 / 1.43 | 0.90 / 1.16 | **2.03** / 1.68 |
| 1 | C | 400 | 129.0 | 22.8 | 107 | 25 / 16 | 1.36 / 1.69 | 1.40 / **2.01** | 1.30 / 1.64 |
| 1 | C | 50 | 48.5 | 38.0 | 95 | 32 / 20 | 1.04 / 1.13 | 1.13 / 1.33 | 1.14 / 1.22 |
| 2 | A | 400 | 100.3 | 9.2 | 255 | 30 / 18 | 1.27 / 1.42 | 1.23 / **2.01** | 1.24 / 1.78 |
| 2 | A | 20 | 19.5 | 39.3 | 94 | 34 / 21 | 1.21 / 1.80 | 1.16 / 1.83 | 1.18 / 1.24 |
| 2 | B | 400 | 108.7 | 10.2 | 194 | 23 / 15 | 1.14 / 1.27 | 1.04 / 1.28 | 1.08 / 1.24 |
| 2 | B | 20 | 19.5 | 41.7 | 85 | 27 / 15 | 1.04 / 1.53 | 1.02 / 1.56 | 1.95 / 1.99 |
| 2 | C | 400 | 88.8 | 33.1 | 73 | 63 / 45 | 1.09 / 0.63 | 1.05 / 0.77 | 1.23 / 1.64 |
| 2 | C | 50 | 48.5 | 38.2 | 95 | 32 / 21 | 0.91 / 0.91 | 0.88 / 1.05 | 1.14 / 1.32 |
| 3 | A | 400 | 104.7 | 9.3 | 250 | 29 / 18 | 1.16 / 1.33 | 1.14 / 1.58 | 0.93 / 1.30 |
| 3 | A | 20 | 19.5 | 39.5 | 93 | 42 / 22 | 1.01 / 0.84 | 1.01 / 0.98 | 0.75 / 0.73 |
| 3 | B | 400 | 118.0 | 9.7 | 205 | 29 / 17 | 1.75 / **2.11** | 1.76 / **2.09** | 1.82 / 1.83 |
| 3 | B | 20 | 19.5 | 39.8 | 89 | 34 / 19 | 0.92 / 1.46 | 0.93 / 1.47 | **2.03** / 1.93 |
| 3 | C | 400 | 97.6 | 20.8 | 115 | 51 / 31 | 1.00 / 0.83 | 1.13 / 1.17 | 1.22 / 1.60 |
| 3 | C | 50 | 48.5 | 45.1 | 82 | 35 / 23 | 1.31 / 1.39 | 1.27 / 1.83 | 0.62 / 0.82 |
| earlier | A | 400 | 102.7 | 14.9 | 160 | 4473 / 4796 | 1.06 / 0.09 | 1.15 / 0.10 | 0.20 / 0.18 |
| earlier | A | 20 | 19.5 | 38.9 | 95 | 1978 / 2693 | 1.02 / 1.83 | 1.04 / 1.42 | **3.17** / **2.17** |
| earlier | B | 400 | 142.3 | 7.7 | 258 | 42 / 22 | 1.20 / 1.52 | 1.10 / 1.64 | **2.09** / **2.15** |
| earlier | B | 20 | 19.5 | 38.1 | 93 | 31 / 17 | 1.45 / **5.59** | 1.42 / **6.36** | **6.56** / **6.96** |
| earlier | C | 400 | 86.1 | 25.7 | 92 | 80 / 80 | 1.03 / 0.94 | 0.92 / 0.98 | 1.61 / **2.50** |
| earlier | C | 50 | 48.5 | 40.7 | 89 | 47 / 31 | 1.30 / 1.31 | 1.45 / 1.36 | 1.07 / 1.18 |

The baselines are noisy. The hosts took up to 10% of a server's CPU time, and p99 without repair varied more than fourfold
within one run. Against the later baseline, three other rebuilds exceed the bound, by ratios up to 2.76. So these machines
neither confirm the bound at p99 nor show by how much repair itself misses it.

The rows marked "earlier" ran on `7fbe721`. Their ratios of 5.59 and 6.36 come mainly from four seconds in the middle of the
rebuild, whose cause was not found. Their load A is no measurement of repair: one server lost much of its CPU time to its host, and
requests took seconds without any fault. Four of that cluster's machines were replaced before run 1. One attempt at run 3 has no
row, because its load generators missed their start time and sent no load.

## Third check

A third model that wrote none of Kavrel checked `9dcba80`, "Remove the replay of a rebuild's disk I/O", on the same kinds of
machine, and reviewed the changes since `57e1cf6`. No write was lost and no read was wrong. It found three faults in healing
and in its reporting.

### The fault schedule

The schedule and the workloads are those above, run once.

| Promise | Verdict | Figures |
|---|---|---|
| P1 | held | 46,500 keys of `load` and every key of the histories were read back; none was lost. |
| P2 | held | Both checkers pass all four histories, 586,651 operations. The second rejected all 176 injected stale reads. No wrong answer in 212,499 GETs. |
| P3 | held | None of 3,876 requests to a node that was cut off alone succeeded. Clients that waited got a 503 within 11.0 s. With two nodes cut off, no key was served on both sides. |
| One failed node only delays the others' clients | held | No request of the clients with a 20 s timeout failed. The slowest took 2.2 s. |
| P5 | held here; see fault 1 | Healed 36 to 42 s after the last restart, against 18 s in the second check. The 168 rotted copies were repaired 11 s after `verify --node` began. The final `verify` found 601,476 good copies and no bad one. |
| I8 | held | No request failed around the clock jumps, and both skewed nodes' own histories pass. |

`load` gave up on 175 of 256,950 operations. The first evaluation of P3 showed successes at the end of most faults, even on a node
without power. It took a recorder's launch for its time origin, but three recorders began up to 1.1 s later, during the pause of
node 1. The table evaluates the same histories from the origin that each recorder writes into its key prefix.

### Latency during a rebuild

**The upload cap held. The latency bound held in all 7 rebuilds at the default cap, and was missed at p99 in 2 of 7 at a lower
cap**, by ratios of 2.01 and 2.26. Against the later baseline, all three rebuilds of load B at 20 MiB/s miss it. The method and
the columns are those of the second check.

| Run | Load | Cap | Peak | Heal, s | Rate | Baseline p99, PUT / GET, ms | PUT | GET | p99 over the later baseline, PUT / GET |
|---|---|---|---|---|---|---|---|---|---|
| 1 | A | 400 | 125.5 | 10.6 | 223 | 52 / 43 | 1.03 / 0.84 | 1.06 / 0.89 | 1.42 / 1.64 |
| 1 | A | 20 | 19.5 | 41.6 | 88 | 31 / 23 | 0.96 / 1.09 | 0.95 / 0.94 | 1.53 / 1.52 |
| 1 | B | 400 | 99.0 | 14.9 | 134 | 60 / 31 | 1.43 / 1.69 | 1.35 / 1.78 | 1.42 / 1.20 |
| 1 | B | 20 | 19.5 | 42.6 | 83 | 72 / 46 | 1.33 / **2.01** | 1.33 / 1.89 | **2.76** / **2.84** |
| 1 | C | 400 | 59.6 | 50.2 | 48 | 64 / 36 | 1.28 / 1.32 | 1.09 / 1.31 | 1.49 / 1.47 |
| 1 | C | 50 | 48.4 | 63.5 | 58 | 57 / 32 | 1.06 / 1.07 | 1.06 / 1.13 | none |
| 2 | B | 400 | 95.4 | 14.2 | 141 | 50 / 29 | 1.45 / 1.33 | 1.40 / 1.30 | 1.30 / 1.13 |
| 2 | B | 20 | 19.5 | 41.8 | 85 | 51 / 33 | 1.12 / 1.71 | 1.15 / 1.52 | **2.87** / **2.65** |
| 2 | C | 400 | 68.0 | 32.3 | 75 | 44 / 18 | 0.89 / 0.80 | 0.90 / 1.03 | 0.84 / 0.95 |
| 2 | C | 50 | 46.4 | 55.7 | 66 | 42 / 20 | 1.05 / 0.96 | 1.01 / 1.03 | 0.84 / 1.16 |
| 3 | B | 400 | 104.9 | 9.7 | 206 | 28 / 15 | 1.17 / 1.16 | 1.09 / 1.33 | 1.42 / 1.52 |
| 3 | B | 20 | 19.5 | 41.3 | 85 | 23 / 13 | 1.23 / **2.26** | 1.23 / **2.13** | **2.22** / **2.03** |
| 3 | C | 400 | 65.5 | 36.2 | 71 | 39 / 20 | 0.92 / 0.90 | 0.94 / 1.21 | 1.30 / 1.82 |
| 3 | C | 50 | 48.5 | 49.4 | 76 | 27 / 14 | 1.04 / 1.12 | 1.06 / 1.21 | 1.08 / 1.15 |

The hosts took up to 7% of a server's CPU time under load A. In the three runs they took up to 23%, 17% and 5% under B, and 28%, 26%
and 5% under C. So the miss of 2.26 is from B's quietest run. No request failed, and every read-back passed. So did `verify`, except
in run 1 of B, where the next run's setup ended it after 571,875 good copies of 600,000. Three further runs were stopped
unfinished and unread, to report the faults below sooner.

### Faults found by the third check

1. **The fetch window slows a rebuild sixfold when the sources differ in latency.** Six 2-core servers take 20 PUT/s and
   100 GET/s. Three of them delay what they send by 60 ms, and one of the others is wiped with 1.2 GiB. Three alternating runs on two
   clusters healed in 62, 63 and 66 s, and in 10, 10 and 11 s on `57e1cf6`. The window is sized from the fastest recent fetch, so
   it stays at four, and the shards whose sources are both distant fill it. The pacer's floor does not widen it. At the measured
   125 bodies a second, 300,000 would take 40 minutes, which breaks P5. The window alone, in simulated time, admits 78 of
   500 fetches a second when they alternate between 2 and 100 ms. It leaks no slot, because each expires after 100 ms.
2. **A sole survivor still counts as healed.** Start three nodes, kill two and run `cluster recover`: `status` said HEALED with one
   copy in four of four runs. Recovery of the control group leaves every placement unsettled, and `FormerVoterCount` is taken only
   from settled ones. With the count also taken in `supersedeDiscardedUpdates`, the cluster stayed at "1 of 3 voters".
3. **`status` said LOST although nothing was lost**, in two samples, 2 and 3 s after node 5's partition ended. The probable cause
   is a count of unavailable chunks from a pass during the partition, which is trusted as soon as every member answers.

The review found no fault in the eviction of XML bodies or in the processor count, and no valid cluster that can never be healed.
The changed tests are as strict as before: the simulated process still ends in its panic, the ports are still probed, and the
tests of XML bodies now also compare the bytes.

## Fourth check

A fourth model that wrote none of Kavrel checked `de118f6`, "Fix three faults that the third promise check found", on the same
kinds of machine. No write was lost, no read was wrong, and none of the three faults recurred. P4's latency bound was missed.

### The fault schedule

The schedule and the workloads are those above, run once.

| Promise | Verdict | Figures |
|---|---|---|
| P1 | held | 46,500 keys of `load` and every key of the histories were read back; none was lost. |
| P2 | held | Both checkers pass all four histories, 533,509 operations. The second rejected all 175 injected stale reads. No wrong answer in 212,472 GETs. |
| P3 | held | None of 3,720 requests to a node that was cut off alone succeeded. Clients that waited got a 503 within 11.8 s. With two nodes cut off, no key was served on both sides. |
| One failed node only delays the others' clients | held | No request of the clients with a 20 s timeout failed. The slowest took 2.2 s. |
| P5 | held | Healed 37 s after the last restart. The 148 rotted copies were repaired 12 s after `verify --node` began. The final `verify` found 556,267 good copies and no bad one. |
| I8 | held | No request of the history failed around the clock jumps, and both skewed nodes' own histories pass. |

`load` gave up on 238 operations.

### The three fixes

1. **Sources that differ in latency.** The rebuild of 1.2 GiB healed in 8 s, and in 65 s on `9dcba80`. Each ran once, on the same
   4-core servers.
2. **Reduced clusters.** The sole survivor of three nodes (two runs) or of two is not healed, nor is a cluster after the forced
   removal of its third node. New clusters of one and two nodes are healed, as are one that grows from one node to two, and a sole
   survivor with two new nodes.
3. **False LOST.** None of 2,528 answers of `status`, from five nodes throughout the schedule, said LOST. With all copies of 40 chunks
   corrupted, it said LOST, then UNAVAILABLE while a node was down, and LOST again after that node's restart or wipe.

The review found one gap, which was not reproduced. `HasSilentSource` is set by any failed fetch, but only a member without a report
counts as absent. If a source keeps failing fetches while every member reports, for example because its body disk hangs,
`status` counts no chunk without a reachable copy and says AT RISK instead of UNAVAILABLE. It never says HEALED then.

### Latency during a rebuild

**The upload cap held in all 24 rebuilds. The latency bound was missed at p99 in 1 of 12 at the default cap and in 4 of 12 at a lower
cap**, by ratios up to 3.72. One of those four also missed it at p50. The method and the columns are those of the second check.
Each load ran three times on each of two sets of machines, a and b.

| Run | Load | Cap | Peak | Heal, s | Rate | Baseline p99, PUT / GET, ms | PUT | GET | p99 over the later baseline, PUT / GET |
|---|---|---|---|---|---|---|---|---|---|
| 1a | B | 400 | 111.3 | 9.4 | 212 | 30 / 14 | 1.22 / 1.71 | 1.20 / 1.80 | **2.01** / 1.95 |
| 1a | B | 20 | 19.5 | 41.5 | 85 | 25 / 13 | 1.14 / **2.50** | 1.17 / **2.57** | **3.33** / **3.33** |
| 1a | C | 400 | 210.5 | 9.1 | 261 | 26 / 12 | 1.09 / 1.73 | 1.07 / 1.83 | 0.76 / 0.69 |
| 1a | C | 50 | 48.8 | 40.6 | 89 | 60 / 32 | 1.97 / **2.50** | **2.42** / **2.93** | 1.15 / 1.18 |
| 1b | B | 400 | 59.4 | 20.7 | 97 | 122 / 66 | 1.10 / 0.57 | 1.16 / 0.54 | 1.26 / 1.63 |
| 1b | B | 20 | 19.5 | 41.9 | 85 | 56 / 22 | 1.17 / 1.28 | 1.20 / 1.68 | 1.46 / 1.60 |
| 1b | C | 400 | 158.2 | 22.4 | 106 | 37 / 19 | 1.60 / **2.11** | 1.52 / **2.22** | **2.05** / **2.11** |
| 1b | C | 50 | 48.5 | 39.0 | 93 | 38 / 20 | 0.98 / 1.09 | 0.93 / 1.12 | 1.75 / 1.93 |
| 2a | B | 400 | 84.6 | 12.3 | 162 | 34 / 13 | 1.08 / 0.96 | 1.04 / 1.09 | 1.47 / 1.39 |
| 2a | B | 20 | 19.5 | 41.6 | 85 | 22 / 10 | 1.14 / **2.73** | 1.17 / **2.87** | **2.93** / **2.81** |
| 2a | C | 400 | 228.8 | 11.1 | 216 | 51 / 26 | 1.30 / 1.42 | 1.49 / 1.47 | 0.85 / 0.84 |
| 2a | C | 50 | 48.9 | 41.4 | 90 | 85 / 46 | 1.23 / 1.10 | 1.31 / 1.30 | 1.15 / 1.47 |
| 2b | B | 400 | 101.3 | 12.6 | 159 | 68 / 35 | 0.93 / 0.91 | 0.99 / 1.08 | 1.47 / 1.61 |
| 2b | B | 20 | 19.5 | 41.9 | 84 | 42 / 24 | 1.37 / **3.72** | 1.27 / **2.84** | **3.79** / **2.99** |
| 2b | C | 400 | 152.4 | 13.5 | 180 | 54 / 32 | 1.30 / 1.18 | 1.26 / 1.05 | 1.16 / 1.10 |
| 2b | C | 50 | 48.6 | 39.0 | 93 | 55 / 30 | 0.80 / 0.78 | 0.80 / 0.72 | 0.74 / 0.69 |
| 3a | B | 400 | 82.7 | 10.4 | 191 | 33 / 16 | 1.09 / 1.08 | 1.04 / 1.02 | 1.43 / 1.32 |
| 3a | B | 20 | 19.5 | 39.9 | 88 | 25 / 13 | 1.03 / 1.49 | 1.03 / 1.46 | 1.95 / 1.85 |
| 3a | C | 400 | 200.2 | 11.6 | 205 | 45 / 24 | 1.12 / 1.23 | 1.16 / 1.27 | 0.87 / 0.93 |
| 3a | C | 50 | 48.5 | 38.3 | 94 | 64 / 33 | 1.00 / 0.95 | 1.12 / 0.99 | 1.47 / 1.45 |
| 3b | B | 400 | 125.0 | 10.2 | 197 | 305 / 224 | 1.43 / 0.80 | 1.40 / 0.76 | 1.91 / **2.11** |
| 3b | B | 20 | 19.5 | 46.3 | 76 | 128 / 80 | 1.37 / 1.22 | 1.32 / 1.06 | **2.17** / **2.01** |
| 3b | C | 400 | 121.8 | 21.8 | 115 | 30 / 13 | 0.85 / 0.86 | 0.91 / 1.36 | 1.17 / 1.78 |
| 3b | C | 50 | 48.5 | 38.6 | 94 | 22 / 10 | 1.00 / 1.06 | 1.00 / 1.17 | 0.95 / 1.02 |

No request failed, and every read-back and `verify` passed. The hosts took up to 33% of a server's CPU time, and the latency of
load C in run 1a stayed high after its second rebuild. The misses of load B at 20 MiB/s recur, as in the third check, and peak
at the wipe. In those three, PUT p99 was 133, 142 and 383 ms in the first five seconds, and at most 63, 33 and 84 ms in any later five.
The check does not separate the cost of the node's failure from that of repair.

## Fifth check

A fifth model that wrote none of Kavrel checked `6ae13d3`, "Record why a rebuild's first second was slow", on the same kinds of
machine, and reviewed the changes since `16ac2e9`. No write was lost and no read was wrong. P4's latency bound was missed.

### The fault schedule

The schedule and the workloads are those above, run once. Every restart after a power loss was a reboot.

| Promise | Verdict | Figures |
|---|---|---|
| P1 | held | 46,500 keys of `load` and every key of the histories were read back; none was lost. |
| P2 | held | Both checkers pass all four histories, 547,032 operations. The second rejected all 186 injected stale reads. No wrong answer in 212,493 GETs. |
| P3 | held | None of 3,861 requests to a node that was cut off alone succeeded. Clients that waited got a 503 within 11.2 s. With two nodes cut off, no key was served on both sides. |
| One failed node only delays the others' clients | held | No request of the clients with a 20 s timeout failed. The slowest took 2.1 s. |
| P5 | held | Healed 47 s after the last restart. The 158 rotted copies were repaired 15 s after `verify --node` began. The final `verify` found 560,079 good copies and no bad one. |
| I8 | held | No request failed around the clock jumps, except eight to node 1 while it was paused. Both skewed nodes' own histories pass. |

`load` gave up on 189 operations. One answer of `status` said UNAVAILABLE during the final `verify`, with no fault in force; [an election](bug-transfer-looks-unavailable.md)
had that effect. The first evaluation of P3 took the launch of `load` for the schedule's origin, 0.3 s late, and so counted successes
from just after a fault had ended. The table uses the schedule's own origin.

### Power losses during snapshots

A new cluster ran `load` and the last three histories. Each time it had healed, another node was wiped and lost power within about
four seconds, 13 times under load. Seven losses were timed. Before the other six, the process was stopped just after an ingestion had
synced Pebble's manifest. In five of those, a copy of the metadata held an `installRow`, so the restart had to finish the installation.
Restarts with and without a reboot alternated.

All 35,500 keys of `load` were read back, and none of its requests failed. Both checkers pass the three histories, 410,004 operations,
and the second rejected all 114 injected stale reads. With a 20 s timeout, only requests to the failed node failed.
Two more power losses followed after the load: one during backfill, and one after a wipe, which again left an `installRow`.
The last `verify` found 405,627 good copies and no bad one.

### Review

- **The separate row.** No crash, restore or concurrent reader was found that loses a vote or an entry, repeats an installation or
  gives a wrong answer. The ingestion now relies on the manifest's checksum: without it, a damaged last record would drop the state
  and keep the group's rows. A build from before the change ignores a pending `installRow`, and the format version is unchanged. So
  a node that crashed during an installation must start once on the new build before a downgrade. This was not reproduced.
- **The delay of moves.** A replica waits once per placement version, and then reads the map and its status again. A new leader or
  a new version waits again. Meanwhile the shard takes no other membership step.
- **The race detector on Go 1.27.3** builds the same files. Both versions reported each of five deliberate races in a synctest
  bubble in 20 of 20 runs.

### Latency during a rebuild

**The upload cap held in all 24 rebuilds. The latency bound held at p50, and was missed at p99 in 1 of 12 at the default cap and in
3 of 12 at a lower cap**, by ratios up to 2.90 and 2.26. The method, the loads and the columns are those of the fourth check,
on other machines.

| Run | Load | Cap | Peak | Heal, s | Rate | Baseline p99, PUT / GET, ms | PUT | GET | p99 over the later baseline, PUT / GET |
|---|---|---|---|---|---|---|---|---|---|
| 1a | B | 400 | 59.1 | 13.0 | 156 | 45 / 23 | 1.14 / 0.99 | 1.08 / 0.97 | 0.77 / 0.67 |
| 1a | B | 20 | 19.5 | 38.8 | 91 | 58 / 33 | 1.31 / **2.26** | 1.31 / **2.22** | **2.93** / **2.87** |
| 1a | C | 400 | 106.5 | 21.9 | 113 | 48 / 26 | 1.16 / 1.49 | 1.20 / 1.87 | 1.42 / 1.80 |
| 1a | C | 50 | 48.5 | 42.5 | 86 | 51 / 27 | 1.18 / 1.21 | 1.23 / 1.12 | 1.28 / 1.14 |
| 1b | B | 400 | 109.8 | 10.4 | 196 | 38 / 20 | 1.17 / 1.14 | 1.07 / 1.08 | 1.26 / 1.23 |
| 1b | B | 20 | 19.5 | 39.3 | 91 | 34 / 18 | 1.26 / 1.93 | 1.30 / **2.26** | 1.99 / **2.24** |
| 1b | C | 400 | 66.8 | 28.2 | 85 | 47 / 31 | 1.22 / 1.20 | 1.21 / 1.12 | 1.60 / 1.63 |
| 1b | C | 50 | 48.6 | 44.1 | 83 | 35 / 21 | 1.06 / 1.15 | 0.94 / 1.20 | 1.15 / 1.18 |
| 2a | B | 400 | 96.4 | 10.4 | 195 | 48 / 26 | 1.28 / 1.36 | 1.22 / 1.36 | 1.16 / 0.98 |
| 2a | B | 20 | 19.6 | 50.9 | 70 | 57 / 36 | 1.03 / 1.75 | 1.02 / 1.71 | 1.21 / 1.13 |
| 2a | C | 400 | 95.1 | 57.2 | 44 | 90 / 58 | 1.30 / **2.57** | 1.28 / **2.90** | 1.63 / 1.47 |
| 2a | C | 50 | 48.7 | 62.5 | 58 | 142 / 115 | 0.89 / 1.07 | 0.94 / 1.02 | none |
| 2b | B | 400 | 66.3 | 14.5 | 140 | 51 / 25 | 1.02 / 1.01 | 1.02 / 0.97 | 1.36 / 1.16 |
| 2b | B | 20 | 19.5 | 40.4 | 88 | 38 / 21 | 1.22 / **2.07** | 1.21 / **2.15** | **2.93** / **2.93** |
| 2b | C | 400 | 76.2 | 20.5 | 117 | 22 / 13 | 1.13 / 1.60 | 1.07 / 1.33 | 1.50 / 1.27 |
| 2b | C | 50 | 48.6 | 38.2 | 96 | 23 / 14 | 0.95 / 0.95 | 0.94 / 1.02 | 1.08 / 1.18 |
| 3a | B | 400 | 94.3 | 11.1 | 182 | 66 / 45 | 1.00 / 0.72 | 0.87 / 0.59 | 1.08 / 0.98 |
| 3a | B | 20 | 19.6 | 99.1 | unknown | 44 / 27 | 1.26 / 1.55 | 1.32 / 1.68 | none |
| 3a | C | 400 | 71.3 | 27.5 | 88 | 137 / 120 | 1.02 / 1.02 | 0.96 / 1.04 | **2.28** / **2.65** |
| 3a | C | 50 | 48.7 | 53.6 | 68 | 61 / 47 | 1.22 / 1.27 | 1.30 / 1.27 | 1.42 / 1.55 |
| 3b | B | 400 | 99.9 | 9.4 | 216 | 37 / 20 | 1.49 / 1.36 | 1.37 / 1.20 | 1.33 / 1.07 |
| 3b | B | 20 | 19.5 | 37.8 | 94 | 38 / 22 | 1.17 / 1.78 | 1.22 / 1.99 | 1.68 / 1.75 |
| 3b | C | 400 | 92.3 | 23.0 | 105 | 49 / 40 | 1.33 / 1.24 | 1.21 / 1.24 | 0.95 / 0.97 |
| 3b | C | 50 | 48.6 | 49.5 | 75 | 64 / 51 | 1.30 / 0.91 | 1.28 / 0.82 | 1.13 / 1.09 |

No request failed, and every read-back and `verify` passed. The hosts took up to 24% of a server's CPU time, and 12 to 18% on all three
servers of the miss of load C. Two rebuilds left no later baseline. In the one of 99 s, one receiver stayed at the pace's floor of
1.3 MiB/s until the load ended; its peak covers the first 75 s and its latency the first 65.

Load B at 20 MiB/s still misses in three of six runs, but its worst ratio fell from 3.72 to 2.26. The misses no longer all peak at the
wipe: PUT p99 was 199, 77 and 183 ms in the first five seconds, and at most 166, 78 and 85 ms in any later five.

Load C healed more slowly at the default cap than in the fourth check, in 21 to 57 s against 9 to 22. So that rebuild was repeated
on two further sets of machines, alternating with `16ac2e9`. The times overlap, so the changes do not explain the difference.
Two more runs were discarded, because the wiped node's schedule began 20 s early.

| Build | Heal, s, first set | Second set | Higher p99 ratio of PUT and GET, in the same order |
|---|---|---|---|
| `16ac2e9` | 12.6, 15.6 | 19.4, 14.5, 22.0 | **2.42**, 1.27, 1.09, 1.32, 1.75 |
| `6ae13d3` | 12.4, 12.3 | 16.6, 17.8, 17.4 | 1.89, 1.13, 1.85, 1.68, 1.91 |

## Not checked

After all five checks:

- A soak by a checker after "Slow the rebuild when it adds rare stalls", or of more than 30 minutes.
- `status` while a source reports but fails its fetches.
- On separate machines, a power loss while a snapshot replaces a lagging voter's state, and a downgrade.
- Load A of P4 after the change of the fetch window, and the cause of load B's misses at a low cap.
- P4 on machines with a steady baseline, at saturation, or on the rebuilding shards alone with more than three nodes.
- P5 with a backlog above 4 GiB.
- Servers of more than four cores, the only ones whose processor count changes.
- Recovery of the control group under load, `cluster recover --recreate`, and a learner that returns after a recovery.
- Rot that only the scrub finds, torn 4 KiB blocks, full or hanging disks, and replacement after `replace-after`.
- Multipart uploads, versioning and lifecycle under faults, and most commands of the pages under `docs/`.
