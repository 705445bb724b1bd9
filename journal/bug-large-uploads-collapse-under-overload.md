# An overload of photos got timeouts instead of 503

**Found by** the first overload runs with bodies above 320 KiB. All [earlier ones](overload-limit.md) had smaller bodies, although a third of the archive's objects are photos.

**Effect.** At 2.5 times its peak, a cluster kept a quarter of it with bodies of 4 MB, and refused nothing: 6,000 of 6,500 uploads reached the client's timeout.
GETs timed out too, memory exceeded `--memory` by up to 28%, and the backlog outlasted the load by over 8 s.

**Cause.** Admission counted requests, and a large upload hardly ever counted.

1. A fast client's wait for memory was exempt, because a burst of slow clients looks the same at first.
2. After 2 s it went to the spool, which is exempt too, and costs another encryption and copy.
3. A gateway that was short of CPU time read slowly, took its clients for slow, and moved their chunks to the spool.

So thousands of uploads shared the cores, and each finished after its client had left. The limit of 512 requests would have been too high anyway: it is 20 s of photos.

## Fix

- An upload above 320 KiB is refused before its body if the queue for memory is over 2.5 s long, long before 512 requests wait. The queues of large and small chunks are measured apart, so photos do not get thumbnails refused.
- A fast client leaves that queue for the spool only if the clients before it mostly turn out to be slow. Such a queue refuses nobody.
- Only the time in reads counts against a client's rate.
- A write that would wait too long for the write window is refused before its body as well. It was refused after being hashed and sealed.

| Option | Verdict |
|---|---|
| One limit of 2.5 s | It refuses closed-loop clients that were served before, such as one `aws s3 sync` with high concurrency on slow disks. |
| One limit of 8 s | Accepted uploads then take almost 10 s, and so does the recovery. |
| The long limit until the first refusal, then the short one | A closed loop that was refused once stays refused, because its retries keep the short limit. |
| The long limit for requests that an SDK marks as retries | Every upload would be sent twice. |
| The long limit for a queue that has not outgrown its first second by a quarter | Built first (ebc3bacd), and [replaced](#three-regressions). |
| Chunks of running uploads go first | Eleven long uploads would starve all others. |
| A write window that counts bytes | It would shorten the replicas' queues and help GETs. But it holds only the last chunk of an upload, and its 5 s would refuse closed loops. Not built. |

## Result of the first version

Six nodes with 48 shards share four pinned cores of an AMD EPYC, on tmpfs. The generator has ten others, and sends to five nodes. The peak is that of 32 or 64 closed-loop writers.
It then offers 2.5 times that for 20 s without retries, beside 200 GET/s, and the sixth node is wiped after 3 s. Three alternating runs:

| | 4 MB, before | after | 1 MB with `--memory 512MiB`, before | after |
|---|---|---|---|---|
| Peak, PUT/s | 130, 143, 138 | 137, 137, 130 | 492, 521, 501 | 510, 526, 497 |
| Share of it from the wipe on, % | 25, 23, 25 | 86, 85, 82 | 14, 16, 15 | 87, 75, 79 |
| Timeouts of 10 s | 5,719, 6,335, 6,056 | 0, 1, 3 | 15,380, 13,485, 13,946 | 0 |
| 503s | 0 | 4,034, 4,042, 3,940 | 7,077, 8,962, 8,509 | 15,573, 17,131, 15,848 |
| p99 of a 503, s | 11 to 22 | 0.3, 0.2, 0.4 | 1.3, 1.7, 6.1 | 0.4, 0.2, 0.2 |
| GET p99 over that at the peak | 27, 34, 24 | 4.5, 3.2, 5.0 | 32, 30, 29 | 3.5, 3.5, 3.4 |
| Failed GETs | 70, 110, 82 | 0 | 124, 28, 145 | 0 |
| PUT p99 5 s after the load, s | 7.4, 6.7, 2.4 | 0.08, 0.04, 0.06 | 9.4, 4.9, 10 | 0.01, 0.01, 0.04 |
| Peak memory, MiB | 1,652, 1,700, 1,427 | 911, 878, 887 | 494, 656, 580 | 427, 435, 433 |

Thirty further clients timed the 503s. Bodies of 16 MB kept 61% in one run, against 12%. Each of their four chunks queues again, so an accepted one took 11 s.
The changes were not timed one by one. Each has a test that fails without it.

**A wrong measurement.** The first runs of the fix kept 16 to 91%. The virtual machine was touching its memory for the first time, which is several times slower. Filling tmpfs once beforehand removed that.

**A smaller write window** of 48 instead of 128 writes halved the typical second's GET p99 with 64 to 256 KiB (333 and 317 ms against 588 and 611), and the dropped copies.
It also kept 60 and 66% of the peak instead of 76 and 82%, so it was not adopted.

## Small writes to a slow cluster

A simulated cluster of 40 writes a second collapsed too: it committed 665 of 3,000, and then none, because 512 running writes outlast the timeout of 10 s.
The window now also starts at 128 running writes if they take over a second. That alone changed nothing: the running writes had no permits, so the window admitted 128 more, found no waiter for a second, and ended.
They now get permits at its start, and the cluster commits 1,487. Some writes of the first seconds are refused only after 5 s. A much slower cluster still reaches the timeout before the window starts.

## Three regressions

An independent test with real clients found that this first version refused plain use. The simulated tests had only instant or very slow clients, and queues under 8 s.

| Use | Effect | Cause | Fix |
|---|---|---|---|
| Photos from clients at 3 MB/s, on an idle cluster | 40% got 503 | They are not slow enough to lose their memory, so they filled it. | A queue counts only if its memory spends under half of its time in reads from clients. That replaces the count of evictions. |
| `aws s3 sync` with 40 threads, at 20 MB/s | 25 of 120 files failed | Its queue was 10 s long, and three attempts take 2 s. | Refusals start only above 64 waiters, in a queue that has grown for 3 s or is 10 s long. The limit is then 2.5 s until a second passes without one. |
| 450 writers, with 300 ms between nodes | Half got 503 | A latency of 1.3 s started the smallest window, which cannot shorten it. | It takes 2.5 s, and a growing number of running writes. The 2.5 s alone still failed one of two runs. |

The three scripts now pass. The price is the onset of a real overload: for its first 3 s or more nothing is refused, and those uploads wait longest.
Three runs of 25 s with 4 MB kept 78, 91 and 78% and had 96, 26 and 121 timeouts, against 0 to 3. With 1 MB and the default memory they kept 68, 92 and 88%, with 611, 8 and 9.
Those runs had only the second fix. With all three, 4 MB kept 74, 80 and 81% with 113, 57 and 98 timeouts, and 1 MB kept 86, 79 and 85% with 17, 7 and 0.
The onset then sets GET p99: 2.1 to 4.5 s, which is 7 to 22 times the peak's, against 0.7 to 1.1 s in the typical second. Bodies of 16 MB kept 46%, and their backlog outlasted the load by over 8 s.

**Cost.** Over 64 closed-loop clients of one gateway that queue for 10 s get more 503s than before, because their retries keep the short limit in force.

**Tests.** `TestOverloadByLargeUploadsIsRefusedAtOnce` and those after it in `internal/gateway/saturation_test.go`. The first now checks its bounds after the onset, which it leaves out.
