# Slow uploads and forwarding

## Problem

f128536 kept each incomplete chunk in memory and sent it after its last byte. Of 400 clients at 50-200 KB/s, it stored 223
uploads in 80 s and refused 979. 5,000 such uploads hold about 8 GB at any time, so no eviction rule can help.

## Where the bytes wait

| Option | Per slow byte | Result |
|---|---|---|
| Smaller chunks | nothing | Multiplies references and seeks for the life of the object. Not built. |
| Replicas' memory | three copies in memory | 24 GB per gateway. Built, and used only for the last moments of a chunk. |
| Replicas' disks | three more writes and reads, of 32 KiB each | A restart of a replica or a move during the minute of an upload loses bytes that only the client has. Not built. |
| Gateway's SSD | one more write and read | Chosen. It fails together with the client's connection, so it needs no protocol. |

The first plan was to spool sealed blocks. That needs 64 KiB of plaintext per connection, or 1 GiB at the connection limit, and
does nothing for cluster version 1. The spool instead has its own AES-CTR key per entry and takes pieces from 8 KiB. That
costs two more AES passes for spooled bytes. A piece is 1/256 of the free transfer memory, which needs no count of clients.

The prefix budget, both stall timeouts, the newest-first queue and the eviction pass are deleted. One rule remains: with a
full spool, a slow chunk gives up its memory to a request that waits. A fast upload that arrives within a burst of 1,000
stalled ones now takes 2.2 s instead of 0.7 s.

## Each change

Six four-core machines and a client, unless the row says otherwise.

| Change | Without | With |
|---|---|---|
| Forwarding: 4 MB at 25 MB/s, p50 | 233 ms | 180 ms; the transfer and a small PUT take 174 |
| Sealing without a copy, and no forwarding while busy: CPU-ms per 4 MiB on one machine, tmpfs | 42.6, 47.9, 48.0 | 36.5, 42.7, 43.1; never forwarding 41.1, 41.8, 43.3 |
| Paced fragments for slow chunks: fast PUT p50, p90, p99 beside 150 slow clients, one run | 16, 27, 63 ms | 14, 18, 40 ms |
| The same beside 400 | 27, 74, 124 ms | 21, 57, 176 ms; on a later build 22, 49, 100 and 21, 48, 95 |

## Failures and wrong guesses

- A wait for the spool first counted as an active request. With 5,000 clients, 1,362 uploads got 503 at the limit of 1,024.
- Forwarding at saturation cost about a tenth more CPU, for 45 messages and three copies per chunk, and saved no time.
- The offset after a batch of chunks counted sealed sizes. A test with random sizes found it. The shard's byte count did
  too, so `status` reported block tables as deleted data.
- An early refusal of a retry would break I10: only the content identifies the call, and the refusal is not recorded, so an
  earlier attempt could still succeed after it. Retries therefore send their bodies.
- Go's client waits for `100 Continue` only if the request names HTTP/1.1. The benchmark did not, and saw resets.
- `--client-rate` has socket buffers of 32 KiB, so between machines it gave 25 MB/s whatever was asked.

## 5,000 clients on a busy machine

`kavrel-bench media --duration 36s` on tmpfs and 32 cores, at a load average of 24 to 62. The runs end before their slowest
uploads do, and their spool reaches 17 GB.

| Uploads of 2-4 MB at 50-200 KB/s | Failed, including 50 MB uploads | Gateway's memory | Fast PUTs' p99 over that alone; target 1.5 |
|---|---|---|---|
| 5,000, local, 467-527 MiB/s | 0 of 11,169 | at most 1,653 MiB | 2.3, 6.0, 24 |
| The same during rebuilds | 0 of 7,949 | at most 1,712 MiB | 4.7, 9.6 |

## Misses

**CPU.** Encrypting once was expected to remove 11 of 49 ms. It removes about 5. Most of the time of the TLS copies
seems to have been cache misses, which the socket calls now take. The gateway's remainder is MD5 (38%), sockets (16%), AES (8%)
and BLAKE3 (6%). Before the transport made its socket calls without the scheduler again, separate machines spent 61-62 ms
against 52-56 for f128536; one run afterwards gave 49 against 56. On fresh virtual machines with tmpfs, both builds took
100-210 ms, probably for page faults on the host.

**Fast clients' p99.** Beside 400 slow clients, a bare TCP connect to the gateway rose from 8 to 29 ms at p99, and GETs slowed
as much as PUTs. So much of the queue is in the network, where the gateway sets no priority. The runs with 5,000 clients
shared their cores with other jobs. Two on earlier builds, at load averages of 47 and 73, had no error and ratios of 30 and 38.

**Not explained.** One of three rebuilds left 1,857 third copies to repair, and the others about 20. With two saturated
clusters on four cores, the backlog reached up to 35 bodies in 8 s, against 11 for f128536.
One slow voter can leave as many, since a PUT needs only two. During a simulated rebuild on six nodes with about 2,700 PUTs, the other nodes fetched 178 and 254 bodies,
or 1,196 and 1,401 if one of them had 100 ms of delay. No PUT failed, and the cluster was healed 0.2 s after the load and the delay ended.
