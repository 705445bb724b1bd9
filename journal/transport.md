# Peer transport

## Problem

Every body crosses TLS several times, and every write makes several small calls, so the transport's CPU time per
call counts directly against the write target. It must also tell a dead node from a slow one within about two
seconds, and cost nothing while idle in a cluster of 1,000 nodes.

## What each choice gains

`go test -run xxx -bench Call -benchtime 0.25s -cpu 8 ./internal/transport`: loopback TCP with TLS, both sides in one
process, a handler that does nothing. Each row removes one choice from the final code. The rows ran alternately, three
times each; cells give the range of CPU µs per call for both sides together. The machine was a 32-core AMD EPYC shared
with other work (load average 14 to 26), so differences under 10% are noise.

| Variant | 100 B, 1 caller | 100 B, 64 callers | 160 KiB, 1 caller | 160 KiB, 64 callers | Wall µs per call in the last case |
|---|---|---|---|---|---|
| Final | 129-154 | 31-35 | 418-559 | 327-342 | 42-44 |
| No write buffer under TLS | 141-161 | 29-34 | 653-733 | 384-410 | 50-53 |
| No read buffer under TLS | 124-149 | 32-34 | 449-515 | 361-395 | 48-52 |
| One body connection, not four | 123-148 | 31-33 | 447-493 | 514-568 | 184-211 |
| A new goroutine per task, no pool | 143-179 | 28-35 | 400-607 | 258-332 | 33-42 |
| Handler never writes its response itself | 138-160 | 30-33 | 432-513 | 315-331 | 40-43 |

- **Write buffer.** `crypto/tls` makes one system call per 16 KiB record. Collecting up to 256 KiB of records saves
  about 16% of the CPU of a 160 KiB call under load, and about 35% for a lone caller.
- **Read buffer.** It saves about 11% under load despite the extra copy. The buffer is taken from the pool inside the
  poller's callback, so a connection that waits holds none. `crypto/tls` still keeps its own record buffer.
- **Four body connections** carry 4.7 times the throughput of one. They fill in order, so surplus ones go idle.
- **Coalescing** was not switched off by itself. Small calls cost a quarter as much with 64 callers as with one, which
  includes fewer thread wake-ups.
- **Wrong guess: the worker pool and the inline response write.** Both were expected to show clearly. They may save 5 to
  15% for a lone small call, within the noise, and nothing under load. The benchmark's handler uses no stack, so it
  cannot show the stack growth that the pool avoids for real handlers. If a profile of a real node shows no gain
  either, the pool should go.
- Dynamic record sizing is off from the start and was not measured.

## Silence detection

These options were compared by reasoning; the chosen one is tested in simulated time.

- A read deadline fires on all connections at once after this process was paused. The monitor counts its own punctual
  250 ms ticks instead, and eight ticks without a byte close a busy connection or end a dial.
- Ping and pong alone fail on a slow link, where the ping waits behind a body. So an acceptor that is receiving sends
  keep-alives, and a dialer that is receiving keeps sending pings.
- A repair connection can be silent for long because its sender waits for tokens. Exempting pongs from the limiter
  does not help, since they follow the paced bytes in the same stream. Instead, an active repair connection has the
  metadata connection pinged every tick, and closes when that one is silent, or after a minute of its own silence.
  These pings also keep the round-trip time current for the repair controller.

## Pacing

The limiter sits under TLS, so it counts real bytes. Each connection reserves one slice at a time, about 10 ms of the
limit, which gives connections equal shares however many requests each has outstanding. An acceptor learns the class
only from the handshake, so handshake bytes are charged afterwards instead of being delayed.

## Bounds

One node-wide budget for queued requests was rejected: a body sent to three replicas would be counted three times,
though the caller already holds it, and one stalled peer would use up the share of all. Each connection instead queues
at most 64 MiB. Inbound requests have one budget per class, checked before a byte of the message is allocated.

## Authentication

Each secret determines an Ed25519 key through HKDF, and a peer must prove possession of the key of an accepted secret.
There is no certificate authority and no validity period, so no clock matters. Anyone who can connect sees the public
key and can test guesses offline, so the secret has to be random, not a password. Rotation takes three rolling
restarts: accept the new secret, present it, drop the old one.

## Handshakes

On 988 one-core nodes, bursts of handshakes delayed heartbeats until peers were declared silent (journal/scale.md).
`go test -run xxx -bench Handshake -cpu 1 ./internal/transport` gives the CPU time of both sides for a new connection and
one call. The four variants ran at the same time, three times each, on the shared machine.

| Variant | CPU ms per connection |
|---|---|
| Go's default: X25519MLKEM768, no resumption | 1.43, 1.42, 1.40 |
| X25519 | 1.15, 1.04, 0.87 |
| Resumption | 1.20, 1.29, 1.23 |
| **Both** | 0.78, 0.70, 0.91 |

With the permits below, the old and the final code ran alternately: 1.62, 1.64 and 4.59 ms against 0.86, 0.82 and 0.92 ms.

- **X25519** has no protection against someone who records peer traffic now and has a quantum computer later.
- **Resumption** helps a cold node too, because the ticket key derives from the cluster secret and any node accepts any
  node's ticket. Whoever knows that key can already sign as a node. A resumed session still makes a key exchange, and the
  peer's key in the ticket is checked against the accepted secrets. A wrong clock only causes a full handshake.
- **A limit on whole handshakes** was rejected, since a few silent peers would use it up. A permit covers only the
  computation between a read and the next read or write. Time spent waiting for one is not the peer's silence.
- **Wrong guess: a semaphore alone is enough.** On one core a step ends before the next begins, so nothing ever waits in the
  semaphore. The holder has to yield once. The table gives the slowest call on an established connection while 1,000
  others open, with both sides on one thread. The rest is probably the connects and accepts, which need no permit.

| Variant | Slowest call, ms | Without a limit, alternately |
|---|---|---|
| One permit, no yield | 587, 469, 462 | 710, 615, 776 |
| **Eight permits per core, yielding** | 187, 233, 814 | 468, 761, 892 |

The load run on 988 machines has not been repeated.
