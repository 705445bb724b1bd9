# Cold starts, idle nodes and 1,000 processes

**Problem.** A new cluster of 90 processes on one machine failed requests for minutes. A gateway among 1,000 made four handshakes per
write for minutes. An idle node used 2.1 to 2.9% of a core. [cost-at-scale](cost-at-scale.md) has the earlier attempts.

## Ninety processes on one machine: local ports

Each row is a new cluster on the loopback address of one eight-core virtual machine with 16,384 local ports. It was offered 1,500 PUT/s
of 3 KiB and 1,000 GET/s, the reported load per core. The runs of 30 s made one attempt per request.

| Build | Processes | Run | PUT/s | Failed PUTs | CPU samples in `bind` |
|---|---|---|---|---|---|
| f128536 | 22 | 150 s | 1,500 | 0 | |
| f128536 | 90 | 150 s | 34 | 100, after 9,471 retries | not profiled; 90% system time |
| f128536 | 90 | 30 s, twice | 125, 113 | 1,321, 1,534 | 75%, 61% |
| With `IP_BIND_ADDRESS_NO_PORT` | 90 | 30 s | 1,127 | 0 | under 1.4% in any function |

A node dials from its listening IP address, so it calls `bind` before `connect`, and the kernel must find a port that no other socket
has. Ninety nodes need 90 x 89 x 2 = 16,020. As the range fills, each `bind` searches all of it. Dials then time out, peers are declared
silent, and their probes dial again. Linux searches the odd ports first, and its default range has 14,116 of them, which would explain the
original report too. That range was not tested. The earlier attempt had put 22 nodes on each machine.

With the socket option, `connect` selects the port, and connections to different peers share it. The last row has all other changes since
f128536 too. Its machine was saturated, with a p50 of 9 s.

**Wrong guesses:** log files that are not yet recycled, first use of the guest's memory, and the scrub. The scrub only doubled or
tripled the p50 of the first row for a minute.

## Connections

Two gateways that store data have four connections: one per direction for small messages, and one for bodies. So each of 1,000 nodes has
4,000 ends. A connection takes three round trips and 1.1 to 1.3 ms of CPU at both ends together, which is 2.4 s per node for all of them.
With a core per node, the CPU is no problem. The delay is: at 15 writes per second, 1% of the leaders are still new after five minutes.

| Option | Result |
|---|---|
| P-256 instead of X25519 | 1.16, 1.11 and 1.15 ms against 1.22, 1.21 and 1.12. Dropped. |
| One connection for both directions | Not built. Receipts would wait behind the other node's bodies. For small messages alone it saves a quarter of the connections. |
| Requests before the acceptor's hello | Not built. It saves one round trip of three, but a failed dial no longer proves that nothing was sent. |
| All connections at start-up | Not built. It competes with elections, and idle nodes pay for it. |
| **Handshakes on pooled goroutines** | An idle end takes 11.2 kB instead of 15.1, because its stack stays at 4 KiB. CPU is unchanged. |
| **Up to four more nodes after each request, one at a time** | Below. Slow handshakes slow it down. |

In the simulation, with 60 nodes and 60 shards and one run each:

| Writes of each gateway | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 |
|---|---|---|---|---|---|---|
| On demand: round trips, handshakes | 9.3, 3.5 | 6.9, 3.0 | 6.3, 2.2 | 6.0, 1.9 | 5.5, 1.5 | 5.3, 1.2 |
| In advance | 9.2, 9.9 | 5.2, 7.8 | 4.1, 3.1 | 4.0, 0 | 4.0, 0 | 4.0, 0 |

The cost is up to three times the rate of handshakes at first. The two were not compared on real processes.

## Idle

The profile is flat: the cost follows the messages and wake-ups. Three changes were measured together, not alone.

- A node without log writes for 5 s sends heartbeats every second, in groups whose members all answer. The followers' timeout is
  unchanged, so an idle leader that pauses for 0.5 s instead of 1 s may be replaced. The first version looked at log syncs, but
  slow-node probes sync the log too.
- Clocks are sampled every 5 s instead of 3 s. A longer interval would only bring back the transport's pings.
- Pebble's compaction scheduler polled ten times a second. Without that, a second concurrent compaction can start later.

| 48 nodes with 24 replicas each, on the loopback address of eight cores | Share of a core | Context switches/s |
|---|---|---|
| aa45179, alternately with the next | 0.87%, 0.87% | 159, 162 |
| **All three** | 0.62%, 0.66% | 102, 109 |
| The same with `GOMAXPROCS=1` | 0.48% | 55 |

Across machines a message costs more. With the first version, a node used 1.4% at 12 nodes per machine, and 1.9% at 50 per machine, where
some probes were always running. Both were measured within 30 s of init. 4,000 idle connection ends add 0.04% of a core, and 0.1%
for the collection that the runtime forces every two minutes.

## 1,000 processes and 8,000 shards on 20 machines

Each eight-core machine had 50 nodes and a generator: 1,200 PUT/s of 8 KiB and 240 GET/s in all, in one run. The hypervisor withheld up to
half of some machines' time, and one stalled for seconds. Its nodes were slow or silent throughout.

| | Result |
|---|---|
| Start and init | 20 s |
| `status` from a node with only its shards' connections | right, in 1.8, 2.5 and 2.3 s; 3 to 9 s with the stalled machine |
| First 30 s of load, without three generators that never finished | no error; p50 143 ms, p99 3.2 s; machines 60% busy |
| Connection ends of a node | 1,950 after 70 s and later 3,600, at 155 and 206 MiB resident |
| 100 nodes of one zone wiped | no error; p50 1.3 times and p99 5.2 times the baseline; moves ended 34 s after the wipe, 6 s after 99 nodes answered |
| A history of 27 s, which began about 20 s after that wipe | linearizable |

- **The cluster never reported healed.** One wiped node did not return, and its log was not kept. The guess is that the script restarted
  it while the old process was still closing thousands of sockets and held the ports. In 20 simulated wipes of 20 of 40 nodes, none of which had a replica, all rejoined within 0.1 s.
- The wipe of four nodes gave no valid figure, and a power loss was not tested at this size. 36 nodes on three machines served at
  their full rate within 2 s of the restart, and all 21,000 writes were read back.
- `status` asks 128 nodes at a time, twice, and a stalled node holds its slot for 1.6 s. Each round also makes 24,000 replicas confirm their
  leaders, so secondary generators with a fixed duration no longer poll it.
