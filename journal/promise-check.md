# Independent promise check

A model that wrote none of Kavrel listed the promises, recorded client histories on separate machines under faults, and
checked the record against each promise.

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

## Faults found

1. **`verify` reported collected chunks as missing.** The soak with faults failed after 14 minutes with "142 missing", all
   overwritten versions about five minutes old. A page lists references and then reads bodies, and collection can delete
   both in between. Up to 64 absent bodies were checked again, but more were taken for a backlog. Shorter runs never reach
   collection. Fixed by "Do not report a collected chunk as missing".
2. **`verify` failed when a replica moved.** The rebalance after a rebuild removed eight replicas during a verification,
   which then called them unreadable. Fixed by "Follow a replica that moves during a verification". A verification that
   starts during a joint configuration can still report the outgoing replica as unread.
3. **`go test ./...` failed once from a fresh clone**, in `TestThreeNodesAreWipedInTurnUnderLoad`, with one copy missing
   under load. It matches the fault that "Do not report a write in its grace period as missing" fixed at the same time.

All three were false alarms of `verify`. None lost data or gave an S3 client a wrong answer.

**`kavrel-bench history` cannot decide the history of 64 clients.** After a stall, up to 42 operations on one key overlap,
and Porcupine's search is exponential in concurrent reads too, so it ends with "inconclusive". The workload was kept. A
second checker, outside the repository, linearizes each pending read as soon as the value satisfies it. That loses no
linearization, because a read changes no state, and it decides every history in seconds. It agrees with Porcupine on
the other histories and rejected every stale read injected as a control. Nobody else has reviewed it.

In the first run, the copy of the disk image timed out, so node 1 was restored from an incomplete image. The image is
taken earlier since.
