# Write path

An upload must reach a quorum of disks and the shard's log in few round trips, in bounded memory, whatever its
client and one replica do. Timings are single runs of Go microbenchmarks on a busy AMD EPYC virtual machine.
"Under load" means runs of two or three seconds through one of five local nodes, on tmpfs, with `--memory 128MiB` and
160 KiB objects, on the same shared machine; rates there vary by a factor of two.

## Who sends the copies

| Option | Transfers of the body after the gateway | Round trips before the answer |
|---|---|---|
| Through the leader | 3, the second and third after the first | 3 |
| The gateway sends to every replica (chosen) | 3, in parallel | 3: store, propose, replicate |

The round trips are equal, but the body crosses one hop instead of two, and a leader change does not move it again:
only a small command is retried. Apply checks the receipts, so a gateway with an old route is refused and stores
again. `performance-trade-offs.md` measures both options.

MD5 takes 256 µs per 160 KiB and 6.6 ms per 4 MiB, against 52 µs and 1.5 ms for BLAKE3. So it runs after the copies
have started, on the goroutine that would otherwise only wait for them. In a stream, one goroutine reads and runs
BLAKE3 while a second runs MD5 and commits. An upload holds at most three chunks.

A streamed chunk is released at its quorum, not at its commit: keeping a batch of 256 chunks would take 1 GiB.
If the shard refuses the batch, the bodies are fetched back from their holders. That fails, with a 503, only if the
epoch closed and the holders collected the body within the three seconds that a batch waits.

## The third copy

Waiting for it lets one slow node set the latency. Dropping it whenever a buffer is full reports a write rate that
repair has to pay for. The copy therefore continues in a backlog, half of which one peer may use. The question is what
a write does when that is full. Under load, with 512 closed-loop clients and no faulty node:

| Rule | Writes with a dropped copy |
|---|---|
| Wait twice the quorum's time; one miss marks the peer slow for two seconds | 34%, 27%, 32% |
| The same, but a timely copy clears the mark | 26%, 24%, 25% |
| Wait, unless the peer has finished no copy in time for 200 ms (chosen) | 2.7%, 2.5%, 2.2% |

The first rule passed its tests, whose delays are constant. At peak load the backlog is always full and some copy is
always late, so one late copy is no evidence. A copy is timely if it finishes within twice its quorum's time, or 10 ms,
after the quorum. A peer that turns slow costs one pause of 200 ms; after that it gets a copy only when its backlog
has room or the quorum needs it, and in the simulated test the writes take exactly the quorum's time.
With `--memory 512MiB` the chosen rule dropped 0.7%.

## Memory and stalled clients

| Option | Fault |
|---|---|
| Reserve the chunk, then read into it | Three clients that send nothing hold the 12 MiB upload share of a 32 MiB budget. |
| The same, and interrupt stalled reads | A thousand stalled clients pass through those three slots one timeout at a time. |
| Reserve while half the budget is free, else grow fourfold as bytes arrive | Built first. Under overload a thousand partly grown buffers fill the budget, and one upload runs at a time. |
| Reserve while half the budget is free, else after the first bytes (chosen) | Stalled clients can hold that half until their connections time out. |

In the chosen design a chunk of up to 256 KiB is reserved after 4 KiB have arrived. A larger one first collects 64 KiB
in a separate budget, so an upload that waits for a whole chunk holds nothing that a running one needs. Under load at
11,000 offered writes a second, goodput was 366 a second with growing buffers, and 1,619 and 1,493 without.

Such an upload reads into a transfer buffer of 8 or 64 KiB, so the budget can free its chunk buffer while the read is
blocked. The extra copy is cheap: with growing buffers, a chunk read from memory cost 6.5 µs against 3.2 µs at 160 KiB,
and 393 µs against 240 µs at 4 MiB, without the extra system calls.

The rest of that collapse was not admission. The generator's 4,096 connections pushed the process to its 128 MiB Go
memory limit: 229 collections and 84 CPU seconds in one run. With 512 MiB there were 2 collections, and goodput at
12,000 offered was 7,359 a second, 91% of the closed-loop peak of 8,091.

Overload is bounded by count, not by queue delay: 512 closed-loop clients with 4 MiB objects wait for seconds on a
healthy cluster, and must get no 503. A request is refused before its body is read if 1,024 others wait for memory or
for the cluster. Requests that wait for their clients do not count.

## Failover

A request polls for the new leader, with pauses from 1 to 40 ms, and the requests of one shard share the polls.
Connection errors are not enough: a leader with a stalled disk keeps its connections. So a call without an answer
after 200 ms polls too, and is canceled when the leader changes. The first version took the first node that called
itself the leader, which a stalled former leader, if it is the nearest, does for ever. Now a second member must agree.

A shard that has failed for ten seconds gets only one second per request, or its requests would fill the admission
count and starve the other shards.

The first retry had no pause. Under the race detector, many goroutines of one `synctest` bubble that create timers
which are already due crashed the Go 1.26 runtime, which runs them on one shared race context. No timer here is zero.
