# Erasure coding, measured with the pacing

## Method

`kavrel-bench coding --shards 24 --objects 3000 --put-rate 500 --duration 8s --dir /dev/shm`, three runs on an idle 32-core AMD EPYC virtual machine whose tmpfs had been filled once.
All 12 nodes and the clients share those cores. The space figures are from one run with 4,000 objects on a busy machine.

The benchmark had two faults. It timed GETs for a fixed 5 s, whenever the rebuild ended. And it polled `status` five times a second, which makes every holder take a census: that counted as CPU time of coding.

## Latency

| p50, p99 in ms | GET of 4 MB | PUT of 4 KiB | Background work |
|---|---|---|---|
| Copies | 10.3, 14.5; 10.1, 14.2; 10.1, 14.8 | 2.7, 4.8; 2.5, 5.1; 2.6, 5.1 | |
| During coding | 13.3, **123**; 18.4, **126**; 19.6, **69** | 3.7, **69**; **6.3**, **77**; **6.4**, **33** | 825, 1,486, 1,665 MiB/s |
| Coded | 9.7, 14.1; 10.3, 14.4; 10.4, 14.8 | 2.5, 5.1; 2.7, 5.4; 2.7, 5.4 | |
| One node down | 10.7, 23.4; 10.9, 23.9; 10.9, 23.9 | 2.7, 6.4; 2.9, 6.5; 2.9, 6.4 | |
| During its rebuild | 11.3, 26.4; 11.8, **35.2**; 11.8, **33.8** | 2.8, 8.9; 2.9, **14.4**; 3.0, **18.2** | 1.4 GiB in 11.2, 6.6, 3.7 s |

**Coding misses P4 on this machine.** Without clients it takes 28 to 29 of the 32 cores in two of the runs. The clients start in the middle of that, and the phase lasts only 3 to 6 s, so it shows the
first seconds of the pacer and not its steady state. The pacer starts unlimited, and each of twelve must find out by itself. A transition is never urgent, so the next thing to try is to start it slowly
on a node with clients. [A later change](coding-latency.md) did that. No run has tested a transition that lasts for minutes.

**A rebuild is within P4 at p50, and at p99 only in the slowest run.** GETs of the wiped node's chunks are degraded reads, which alone raise p99 1.6 times. Against that, GET p99 is 1.1 to 1.5 times, and PUT p99 1.4 to 2.8 times.

## Rebuild rate

| Case | Before the pacing, 2 GB a node | Now, 1.5 GB a node |
|---|---|---|
| One node, with clients | 4.5 s | 125, 210, 372 MiB/s |
| Four nodes, without clients | 9.3 s | 16.6, 20.3, 22.6 s; 335, 273, 246 MiB/s |

MinIO was not run again. Its 2 GB in 16.5 s, without clients and with 11.2 s before it began, are 116 MiB/s, so the ratios are 1.1, 1.8 and 3.2, and the run within P4 has the lowest.

On the busy machine the four nodes took 77 s without any client. The pacers had seen three overloads in the phase before, after which a rate doubles only every 30 s. They now forget those after 5 s without clients.
The table is with that change, whose gain was not measured by itself. The four nodes are now two whole zones, and the 5 s may still be a part of their time.

**200 TB.** Each restored byte is eight on the network, so the eleven senders gave 91, 153 and 270 MiB/s each. 89 senders would need 52, 31 and 18 hours for 1.6 PB, and 12 hours need 400 MiB/s.
Those senders had 2.7 cores each and served clients. The earlier 11.8 hours assumed the 400 MiB/s, which only a run without clients or pacing has reached.

## CPU time

15.5, 14.0 and 14.7 CPU-seconds per GiB, at 1,922, 1,110 and 2,000 MiB/s. Ingest ran at 2,232 to 2,283 MiB/s on the same cores. `perf` of all nodes, on the busy machine:

| Part | Bytes per coded byte | Share |
|---|---|---|
| tmpfs: reads, writes, and freeing the copies | 2.5, 1.5, 3 | 10%, 16%, 9% |
| Loopback TCP | 2.3 sent and received | 24% |
| BLAKE3 | 5 | 15% |
| Reed-Solomon | 1 encoded, 1 decoded | 6% |

A third of all samples are at the release of the kernel's spin locks, mostly those of the page lists, which twelve nodes on one tmpfs share. That would explain why slow runs took 4 CPU-seconds and fast ones 15.
Disks with direct I/O have no such pages, but none was measured. Hashing and coding alone are a fifth of 15, which is the whole goal of 3, and P6 needs each of those passes.

Not tried: a linear fingerprint of each stored fragment could replace the transfer for the check of parity, which is 0.9 of the 2.3 bytes. It would save about a seventh, and no node would then have decoded the stored bytes.

## Space

| 16 GB of objects | Stored per live byte | Stripes | The rest |
|---|---|---|---|
| Coded | 1.592 | 1.509 | 0.083 |
| A third deleted, after 5 minutes | 1.631 | 1.517 | 0.114 |

The earlier 1.64 was read at the end of a rebuild, probably with the preallocated ends of open segments. The rest is fixed: 65 MiB of ballast and 30 to 45 MiB of Pebble's preallocated logs on each node.
After the deletes a node has 0.9 GB of live bytes, so perfect stripes would give 1.614. The goal needs 1.25 GB. The ballast is what lets a full volume recover, and was not reduced for this figure.
