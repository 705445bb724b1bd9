# Without `CAP_NET_ADMIN`, a graceful stop reset connections

Found by a review of the code against its libraries and the kernel. 20 of 30 stops reset 88 PUTs.

## Cause

Closing a listener resets the connections in its accept queue. A stop therefore dropped new SYNs with a socket filter until the queue was empty.
Recent kernels allow a filter on a TCP socket only with `CAP_NET_ADMIN`, which the files in `deploy/` do not grant. The error was ignored, and the tests ran as root.

## Options

| Option | Result |
|---|---|
| Accept until the queue is empty, then close | Narrows the race and does not end it. Not built. |
| `listen` with a backlog of 0 | The kernel still admits one connection, and drops the last ACK of the others. Not built. |
| `IP_MINTTL` 255 | Queued connections inherit it, and a neighbor can send that TTL. Not built. |
| `SO_BINDTOIFINDEX` with an index that no interface has | Chosen. No SYN matches the listener. A handshake in progress has its own socket, and completes. |

A client is now refused at once, where the filter made it repeat its SYN after a second. A failure of the call is logged.
In 15 stops under 16 connecting clients, no connection was reset.

## Limits

The call needs `CAP_NET_RAW` before Linux 5.7, and for a listener on a link-local address. A handshake with a SYN cookie has no socket, so a stop during a SYN flood can reset it.

## Tests

`s3api.TestBlockedListenerKeepsItsQueueAndEstablishesNoConnection`, on a thread without capabilities.
The process tests now run their nodes without any, after the two tests of rolling restarts had each passed 200 times that way.
