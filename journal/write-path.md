# Write path

An upload must reach a quorum of disks and the shard's log in few round trips, in bounded memory, whatever its
client and one replica do. Timings are single runs of Go microbenchmarks on a busy AMD EPYC virtual machine.
"Simulated" means the package's tests, on an in-memory network with a fake clock.

## Who sends the copies

| Option | Transfers of the body after the gateway | Round trips before the answer |
|---|---|---|
| Through the leader | 3, the second and third after the first | 3 |
| The gateway sends to every replica (chosen) | 3, in parallel | 3: store, propose, replicate |

The round trips are equal, but the body crosses one hop instead of two, and a leader change does not move it again:
only a small command is retried. Apply checks the receipts, so a gateway with an old route is refused and stores
again. The first option was not built; this is a count, not a measurement.

MD5 takes 256 µs per 160 KiB and 6.6 ms per 4 MiB, against 52 µs and 1.5 ms for BLAKE3. So it runs after the copies
have started, on the goroutine that would otherwise only wait for them. In a stream, one goroutine reads and runs
BLAKE3 while a second runs MD5 and commits. An upload holds at most three chunks.

A streamed chunk is released at its quorum, not at its commit: keeping a batch of 256 chunks would take 1 GiB.
If the shard refuses the batch, the bodies are fetched back from their holders. That fails, with a 503, only if the
epoch closed and the holders collected the body within the three seconds that a batch waits.

## The third copy

Waiting for it lets one slow node set the latency. Dropping it whenever a buffer is full reports a write rate that
repair has to pay for. The copy therefore continues in a backlog, half of which one peer may use. When that is full,
the write waits for its own copy for twice the time that its quorum took. A peer that misses this is marked slow for
two seconds, during which a full backlog means that it gets no copy unless the quorum needs one.

Simulated, 64 clients with 20 writes of 64 KiB each, a quorum after 10 ms and 2 MiB of backlog per peer:

| Third replica answers after | Dropped copies | Total time (200 ms with no third replica) |
|---|---|---|
| 25 ms | 0 | longer: writes wait for it |
| 1 s | most | at most 220 ms |

The first version waited at least 50 ms. A node that adds a steady 30 ms would never have been marked slow, and
would have set the median whenever its backlog was full. The floor is now 10 ms.

## Memory and stalled clients

| Option | Fault |
|---|---|
| Reserve the chunk, then read into it | Three clients that send nothing hold the 12 MiB upload share of a 32 MiB budget. |
| The same, and interrupt stalled reads | A thousand stalled clients pass through those three slots one timeout at a time. |
| Always grow the buffer as bytes arrive | Extra copies and smaller socket reads for every upload; partial buffers can block each other. |
| Reserve while half the budget is free, else grow (chosen) | Stalled clients can hold that half until their connections time out. |

A growing upload reads into a transfer buffer of 8 or 64 KiB, so the budget can free its chunk buffer while the read is
blocked. From memory, a chunk costs 3.2 µs pinned and 6.5 µs growing at 160 KiB, and 240 µs and 393 µs at 4 MiB;
the extra system calls are not in these figures.

Partial buffers that all wait to grow are a deadlock. A first draft detected it by comparing the waiters' memory with
the capacity, which was wrong once pinned memory existed. Letting one reservation at a time live outside the budget
needs no detection, and bounds the excess to one chunk.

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
