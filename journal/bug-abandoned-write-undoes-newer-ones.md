# A write whose client had left long ago undid newer ones

An independent test of the clients found it. A node was paused with complete requests in its sockets. Their clients timed out and wrote again elsewhere.
25 s later the node resumed and executed them: 160 of 160 objects reverted or were deleted, and 7 of 7 buckets became public again.
Behind `deploy/nginx.conf`, a silent node was enough: nginx sent 16 of 22 abandoned writes to another node after its read timeout of 60 s.

## Cause

A complete write [continues after its client's close](input-without-effect.md), for ffmpeg. The 10 s counted from when the process noticed the close.
Before that change the cancellation raced with the proposal, and 10 of 120 writes got through. nginx [hid the close](bug-nginx-drops-upload-after-close.md) altogether.

## Options

| Option | Verdict |
|---|---|
| Cancel at the close again | Drops ffmpeg's uploads, and still races. |
| Bound the age by the signature's time | A client's clock may be 15 minutes off, and a presigned URL is days old. |
| nginx sends `$msec` | One slow clock on the proxy would refuse every write. |
| Count from the last received byte, by `TCP_INFO` | A body beyond the receive window ends in the client's kernel. Its rest and its FIN arrive after the resume, and look new. |
| Refuse every write that is 10 s old | Long copies and batches could never finish, although their client is known to wait. |
| Sum all gaps between reads | Behind a proxy, each upload that backpressure slows below about 5 MB/s would fail at its end. |
| **Bound the age from the node's own delays** | Chosen. It uses only the node's monotonic clock. |

## Fix

A request's age is the time since its last read, plus the delays that may have kept its end in a socket: the time in the listener's queue,
the pauses of the process since the connection's previous request, and the longest gap between two reads. A delay expires after 32 to 64 MiB of the body.
Each attempt to propose checks the age synchronously. From 9 s on, it needs a connection that the kernel still has as established.

Behind a proxy, which the proxy's request ID reveals, the limit is 6 s whatever the connection's state, and nginx repeats a write only within 3 s.
Copies, parts and DeleteObjects may rightly take longer. For those nginx passes the close on, and the node presumes one only after a pause.

**That was not enough.** The scripts passed, but a pause of a gateway with 64 busy clients still reverted 9 of 1,472 keys, in 5 of 23 pauses.
By reading, their proposals had passed the check and waited in the transport's queue. From cluster version 5, a proposal therefore carries a deadline for the leader: 0 of 896 keys reverted in 14 pauses.
A deadline by the cluster's time was rejected, because a gateway and a shard count different clocks, which may differ by a minute. Instead the leader answers
an expired or too distant deadline with its own time. The gateway keeps that offset, checks the age again and repeats the proposal, so a wrong clock costs one round trip.
A change of a bucket needs no deadline, since it is a compare-and-swap.

## Cost

Behind a proxy, a write gets 503 if it is not proposed within 6 s, where each of its steps had 10 s. A write whose node fails after over 3 s gets 502 instead of a replay.
A node makes one more system call for each connection, and has a tick every 250 ms.

## The fix harmed plain use

An independent test of the fix found these faults.

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| Behind nginx, 16 clients that PUT 8 MiB over a peer network of 200 Mbit/s got 503 | Backpressure and the storing of the last chunks exceeded the 6 s | nginx passes on the close of a large upload whose client reads the response, and says so in `X-Kavrel-Proxy-Passes-Close` | 5 of 32 succeeded; with 24 clients, 1 of 48 | 32 of 32; 32 of 48, against 31 without nginx |
| A pause of 10 s dropped a live upload 23 s later | A delay expired only by bytes, which takes minutes at 100 KB/s | A window also ends after 2 s of waiting within reads. A delay outlasts one whole window, so a wait before the pause cannot end it. | 404 | 200 |
| A pipelined DELETE was proposed 13 s after the close | Its age began with its handler | After the end of the stream, a request passes its age on | 12 of 12 took effect | 0 of 6 |
| With two silent nodes, a write got 504 unsent | Two connect timeouts of 2 s exceeded the 3 s | 1 s for such writes. Three silent nodes in a row still give 504. | 1 of 72 | 0 of 83 |

The first row is a trade-off. nginx either hides a close or drops the request at it, and cannot be asked about the client. It also misses a close that precedes the end of its reading.
So an upload under backpressure cannot both be bounded and succeed. For clients that read the response it now succeeds, like a part. If nginx misses their close, only a pause of the node stops the write.
It missed 46 of 50 closes that directly followed a body of 16 MiB to a slow upstream. A [later fix](bug-nginx-misses-a-close.md) keeps such an upload from undoing a newer write.
All other clients keep the bound, and their 503 still follows the storing of the chunks.

| Option, judged by reading | Verdict |
|---|---|
| Exclude the storing of chunks from the age | Removes the bound for every abandoned upload under load, also where nginx has seen the close. |
| Pass on the close of every large upload | Silently drops a complete upload whose client does not read the response. A client that the list lacks only risks a 503. |
| Take `Expect: 100-continue` as the sign of a reading client | It promises only that the client reads the interim response. |
| Pass on the close of an SDK's small writes too | They store no chunks that a 503 would waste, and would lose the limit of 3 s on repetition. |
| Refuse before the last chunks are stored | The age reaches 6 s only while they are stored, so it saves little, and the upload still fails. |
| A connect timeout of 0.5 s | Allows five silent nodes, but a congested link could then fail every node. |

## What no fix can change

A request that is late on its way to the node looks like a new one from a client with a slow clock. That covers a network that delivers the data of a closed socket
after a partition, a machine whose clocks stood still too, and a body that the node reads slowly but steadily. A write that was proposed in time can commit later, once its shard has a majority.
Within the 10 s, a write can still undo a newer one: nothing tells a client that gave up from one that never reads the response.

## Tests

`process.TestResumedNodeExecutesNoWriteWhoseClientLeftLongAgo`, `process.TestNginxRepeatsAReadButNoOldWrite`, `process.TestNginxPassesOnTheCloseOfALongWrite`,
`process.TestNginxPassesOnTheCloseOfALargeUploadIfItsClientReadsTheResponse`, `s3api.TestSlowUploadSucceedsIfItsProxyPassesOnAClose`,
`s3api.TestPipelinedWriteInheritsTheAgeOfThePreviousOne`, `s3api.TestRequestAgeHasOnlyTheDelaysThatMayHaveHeldItsEndBack`,
`TestOldWriteIsProposedOnlyForAClientThatIsKnownToWait`, `TestLeaderRefusesAProposalThatArrivesAfterItsDeadline` and `s3api.TestWriteThatHasWaitedInASocketIsRefusedIfItsClientMayHaveLeft`.
