# Overload dropped third copies and caused timeouts

**Problem.** Six nodes with 48 shards and `--memory 512MiB` shared four cores, on tmpfs. Five of them got PUTs of 16 KiB without retries, at 2.5 times the
closed-loop peak, and the sixth was wiped after 3 s. Of 89,000 committed writes, 37,000 lost a copy, requests reached the client's timeout of 10 s, and there were 22 elections.
Replacing the wiped node's leaders takes 11 to 14.

**Cause.** Each gateway let its 1,024 admitted writes into the cluster, where they queued for over a second beside probes and heartbeats.
Healthy nodes were found slow, nine times in that run. A slow node gets no optional copy and loses its leaderships.

**Wrong guess.** The backlog of background copies was suspected. But no write of that run waited for it: the copies were never started.

**Fix.** `admission.WriteWindow` keeps the excess at the gateway, in order of arrival. The [manual](../docs/uploads.md#overload) has its rules.

| Option | Result |
|---|---|
| Refuse at 128 active writes | No slow verdict, 94% of the peak, p99 0.5 s. But it refuses [closed-loop clients](write-path.md#memory-and-stalled-clients) of a healthy cluster, and caps a gateway with 50 ms of latency at 2,560 writes/s. |
| A window of at least 32, late after 100 ms plus four times the base latency | Without a fault, on an idle 32-core machine: no dropped copy, election or timeout, against 8,600 to 11,900, 2 to 20 and 0 to 477. But only 47 to 76% of the peak, against 63 to 105%; with the wipe, a fifth to a half fewer writes than without a window. Presumably so few writes lose the processor to the refusals. |
| A window of at least 128, late after 150 ms plus the base latency (chosen) | Below. |

Alternating runs of 14 s with the wipe, on a busy machine, whose peak moved between 3,400 and 4,900 writes/s:

| | Share of the peak | Slowest success | Timeouts | Elections | Dropped copies | Backlog |
|---|---|---|---|---|---|---|
| Before | 108%, 96%, 102% | 5.2, 10.0, 6.8 s | 0, 45, 0 | 16, 19, 14 | 31,500, 27,500, 26,200 | rises |
| After | 88%, 98%, 76% | 3.8, 3.4, 4.1 s | 0, 0, 0 | 13, 12, 12 | 5,900, 6,800, 5,200 | falls throughout |

The copies that are still dropped belong to the seconds in which the wiped node is down; the counter then stands still. The old share includes writes with two copies, whose repair came later.

**A failed detail.** A permit expires, so that a shard without a majority cannot fill the window. With a fixed 400 ms, permits expired faster than a simulated cluster
of 500 writes/s finished writes, and its queue stayed. The expiry now follows the mean latency too.

**Still open then.** [Later runs](overload-limit.md) have pinned cores and larger bodies.

- 90% of the peak is not kept in every run. The refusals use the same cores. In one profile on a busy machine, which kept 79%, `net/http` outside the handler took 15% of a gateway's CPU time, for 1.4 refusals with each success.
- An admitted write waited for about 1,024 divided by its gateway's rate, which was 4 s in that run. A write is now refused at once if its queue is over 2.5 s long.
- Reads have no window, and up to 512 writes per gateway start none. So [saturation by closed-loop clients](bug-saturation-causes-elections.md) can still cause elections.

**Tests.** `TestOverloadQueuesAtTheGatewayAndKeepsThePeakWithEveryCopy`, `TestOverloadedMajorityDoesNotWaitForTheThirdReplica`, and `admission/window_test.go`.
