# Where the time goes when one of 90 nodes is rebuilt

**Question.** With [timely targets](late-rebuild-targets.md), how long do 300,000 bodies of one of 90 nodes take, what do the receivers wait for, and why are the last ones last?
Does the tail shrink with the shards that automatic splits add, and what happens at 15,000 PUT/s?
One machine cannot answer: 90 servers under 6,000 PUT/s need more than its 32 cores, and share one disk.

## Method

Ninety four-core virtual machines held 720 shards and 9 million objects of 56 KiB, with `--reserve 256MiB` and `pause-rebalance`. At 64 KiB their volumes fill after two wipes.
Fifteen generators sent the PUTs and 3,000 Zipf GET/s (`kavrel-bench load --least-busy --fault-at`). Each case is one wipe.

Twice a second each server recorded its metrics and the kernel's counters of processor time, network bytes and disk time. A receiver also saved a goroutine profile, in which each running batch of bodies was classified by its stack.
This sampling took processor time itself. Times are from the kill, in steps of 0.5 s.

**The limit.** Plain TCP from two machines to a third delivered 126 to 444 MB/s, with a median of 331; the tunnels between the machines use their cores. Direct writes ran at 900 MB/s or more, so links are the limit.
Clients take 17 MB/s of a link at 6,000 PUT/s, and 41 at 15,000. The lost 17.7 GB over the rest of 89 median links take **0.63 s**. With one receiver for each of 24 shards they take **2.3 s**.
With more shards from splits, the 48 sources set 1.3 s.

## At 3d37c63

| Shards, PUT/s | 720, 6,000 | 720, 15,000 | 2,880, 6,000 | The same again |
|---|---|---|---|---|
| Lost bodies | 308,000 | 322,000 | 354,000 | 371,000 |
| **Rebuilt, s** | **13** | **over 30**; healed 2 s after the load | **18.0** | **17.2** |
| Limit of this placement, s; of any | 2.3; 0.63 | 2.7; 0.72 | 1.3; 0.73 | 1.4; 0.76 |
| New placements committed, s | 0.2 | 0.2 | 0.4 | 0.4 |
| Snapshot installed: half, 90%, last, s | 0.5, 1, 1 | not known | 1, 1, 1 | 1, 1, 5 |
| First bodies stored: the same | 1, 1, 1.5 | not known | 1, 2, 3.5 | 1, 1.5, 5 |
| **Shards rebuilt: half, 90%, last, s** | **5, 11, 13** | **12, over 20, over 30** | **6, 9, 18** | **6, 12, 17** |
| Receivers up to 90%: cores busy, withheld by the host, idle | 58, 10, 32% | not known | 50, 13, 37% | 48, 7, 45% |
| Their links, of the median; their disks, time with a request | 60, 30% | not known | 25, 34% | 27, 29% |
| Sources up to 90%: cores busy, withheld, idle | 36, 11, 53% | 50, 11, 38% | 50, 11, 39% | 43, 9, 48% |
| Started batches that wait for a source, the disk, the receiver's pacer; that compute | 62, 28, 8; 1% | not known | 55, 24, 20; 1% | 64, 4, 31; 1% |
| Sources whose pacer lowered its rate | 6 of 47 | **40 of 43** | 24 of 37 | 24 of 37 |
| Changes of target; uploaded over lost bytes | 2; 1.05 | 7; 1.18 | 20; 1.19 | 16; 1.16 |
| PUT p50 and p99 before, ms | 16, 104 | 19, 205 | 21, 169 | 17, 117 |
| The same during the rebuild | 18, 123 | 22, 224 | 23, 226 | 21, 155 |
| GET p99 before and during, ms | 93, 100 | 136, 178 | 137, 160 | 114, 110 |

No answer was wrong. A control run had p50 and p99 ratios of 1.32 and 0.98. Without any load, a rebuild took 9.1 s.

- In the first run, another node was down because of a fault in the test script. So the cluster never counted as healed, 13 s is when the last placement settled, and the latency ratios cover 30 s.
- The records of 24 machines are missing for the last three runs: they exceeded the size that was collected, and the machines were released before that was noticed. They include 21 of the 24 receivers at 15,000 PUT/s. The counts of rebuilt shards and the clients' figures are complete.
- In the last run the volumes were full, and 33 PUTs got 507.

### Why the last ones were last

The machines mostly waited, so the remedy is coordination and not less work.

1. **The pacer reacts to noise.** A tenth of the hosts withheld 33 to 64% of their machines' time, so the usual p99 was six to ten times the p50. A node sees some hundred operations a second.
   At 15,000 PUT/s sources fell to 8 to 15 MB/s, with up to 23 decreases, even one with 2% withheld and half of its cores idle. Meanwhile the p99 ratio was 1.09, against a bound of 2.
2. **A shard has two sources,** and the children of a split share those of their parent. If both are slow, a new target repeats the bytes and gains nothing. So the guess that more shards shorten the tail was wrong, at least before moves have spread them.
3. **Slower machines.** Receivers with 35 to 50% withheld peaked at 40 to 130 MB/s, against 330.

The automatic splits from 720 to 2,880 shards had a tail too: without load, 90% had ended after 55 s, and the last after 125 s, eight at a time.

## After the changes

**Question.** What do the [replacement of slow targets](rebuild-tail.md) and the [pacer's new reference](pace-on-noisy-hosts.md) gain on the same machines, and does P4 still hold?
Do the promises hold in a recorded history while nodes, disks, links and the whole site of 90 machines fail? One machine cannot cut the power of another.

Commit 993c6f3c, with the same method and a baseline of 24 s. The last two columns are the build before the removal of the pacer's excuses, after a restart of all nodes.
**These hosts were more crowded:** they withheld 16 to 21% on average against 12 to 16%, and 39 to 68% on the worst tenth. So the two tables do not alternate, and a small gain could not show.

| PUT/s | 6,000 | 6,000 | 15,000 | 6,000, excuses | The same again |
|---|---|---|---|---|---|
| Lost bodies | 303,000 | 314,000 | 330,000 | 375,000 | 368,000 |
| **Healed, s** | **over 22** | **over 22** | **22.7** | over 24 | over 24 |
| Limit of this placement, s; of any (earlier link rates) | 2.3; 0.62 | 2.4; 0.64 | 2.7; 0.73 | 2.7; 0.77 | 2.8; 0.76 |
| New placements committed, s | 0.3 | 1.6 | 0.3 | under 1 | under 1 |
| First bodies stored: half, 90%, s | 1, 2 | 2, 2.5 | 1, 5.5 | 1.5, 6.5 | 2, 5.5 |
| **Shards rebuilt: half, 90%, last, s** | **7, 12, over 22** | **8, 16, over 22** | **10, 16, 23** | 10, 20, over 24 | 9, over 24 |
| Receivers up to 90%: busy, withheld, idle | 48, 17, 36% | 51, 12, 37% | 57, 12, 32% | 47, 22, 32% | 50, 15, 36% |
| Their links, of the earlier median; their disks | 40, 31% | 46, 29% | 35, 36% | 36, 35% | 42, 31% |
| Started batches that wait for a source, the disk, the pacer; that compute | 53, 44, 1; 1% | 62, 36, 1; 1% | 29, 65, 4; 1% | not analyzed | not analyzed |
| Sources whose pacer lowered its rate | 3 of 48 | 6 of 47 | **6 of 50** | 6 of 52 | 10 of 74 |
| Changes of target; uploaded over lost bytes | 9; 1.14 | 3; 1.02 | 8; 1.10 | not counted; 1.18 | not counted; 1.38 |
| PUT p50 and p99 before, ms | 21, 133 | 45, 262 | 28, 211 | 21, 113 | 36, 193 |
| The same during the rebuild | 29, 180 | 29, 209 | 29, 191 | 29, 205 | 27, 233 |
| Highest p99 ratio of PUT or GET in any 5 s | 1.47 | 1.71 | 1.73 | **10.6** | **5.7** |

No answer was wrong, and in the first three runs no request failed. The control run had p99 ratios of 1.31 and 1.64, and 1.85 in its slowest 5 s.
In the last two the volumes were nearly full: 49 and 2,270 PUTs failed, and every listed failure was a 507. Their high ratios are the second of the kill, with a p99 of 1.4 to 1.7 s, whose cause is unknown.

- **With its reference, the pacer was no longer the cause.** At 15,000 PUT/s, 6 of 50 sources slowed down instead of 40 of 43, and the rebuild took 23 s instead of over 30. The excuses gained nothing visible, which supports their removal.
- **At 6,000 PUT/s nothing was gained, and the tail was longer:** one and two shards remained after 22 s, against none after 13 s before. The more crowded hosts may explain that; a slower build is not excluded.

## At 6a4b53bc, without the pacer's reference

The reference was [removed](pace-on-noisy-hosts.md#the-reference-and-the-lost-voters-exemption-are-removed-too), because it can break P4. This is a new cluster on the same machines, whose hosts withheld 17 to 21%.

| PUT/s | 6,000 | 6,000 | 15,000 |
|---|---|---|---|
| Lost bodies | 305,000 | 315,000 | 332,000 |
| **Healed, s** | **19.3** | **over 30** | **42.0** |
| Limit of this placement, s; of any | 2.3; 0.63 | 2.4; 0.65 | 2.7; 0.74 |
| Snapshot installed: half, 90%, s | 0.5, 2.5 | 1, 1.5 | 1.5, 4 |
| First bodies stored: the same | 1, 3 | 1.5, 4 | 1.5, 4 |
| **Shards rebuilt: half, 90%, last, s** | **6, 11, 19** | **11, 18, over 30** | **20, 41, 42** |
| Receivers up to 90%: busy, withheld, idle | 53, 12, 35% | 46, 19, 35% | 49, 18, 33% |
| Their links, of the earlier median; their disks | 48, 31% | 32, 33% | 24, 39% |
| Started batches that wait for a source, the disk, the pacer; that compute | 56, 35, 8; 2% | 44, 33, 22; 2% | 22, 45, 32; 1% |
| Sources whose pacer lowered its rate | 16 of 48 | 15 of 48 | 45 of 47 |
| PUT p50 and p99 before, ms | 20, 120 | 23, 127 | 29, 224 |
| The same during the rebuild | 24, 117 | 26, 185 | 34, 287 |
| PUT and GET p99 ratio in the slowest 5 s | 1.23, 1.30 | 1.87, **2.28** | **2.05, 2.42** |

No request failed, and no answer was wrong. The last receivers had paced themselves down to 8 MB/s, with 10 to 45 decreases; 16 to 57% of their time was withheld.
**The removal costs about half of the speed at 15,000 PUT/s** (42 s against 23, one run each), and nothing visible at 6,000. The latency was no better without the reference, so these machines did not show the harm that the model does.

## What stands in the way

The pacer's reaction to noise is the first obstacle again. The runs with the reference show the next ones:

1. **A shard moves at the rate of its slowest stage, and has only two sources.** In the second run the last two shards had healthy receivers, with 6 and 14% withheld and a third to a half of their cores idle.
   Two of the three sources that still sent had 57 and 61% withheld, and peaked at 39 and 72 MB/s. A shard of 740 MB then needs 10 to 20 s, whatever the receiver. Only smaller shards on different pairs of nodes can spread that,
   which is what splits give once moves have followed them. That case is not measured.
2. **A slow receiver is not always replaced.** In the first run the last one had 55% withheld, and its own pacer had fallen to the minimum with 1,244 bodies left. A replacement starts from zero, so it comes too late for such a remainder.
3. **Even the median shard takes three times the limit of its placement,** with a third of its receiver's cores idle. Its batches wait for round trips and disk writes on machines that are descheduled for milliseconds at a time.

`cluster init` reached its timeout of two minutes, with 557 of 720 shards counted as serving. The test script had let fourteen generators saturate the cluster from the third second on, and their requests succeeded. Without load it took seconds.

## At 606f8406, before backfill left the latency controller

The same 90 machines' type, with 8.4 million objects of 64 KiB, `--reserve 256MiB`, `pause-rebalance` and `--least-busy`. The hosts were quieter than above: they withheld 3 to 5% on average, and 5 to 14% on the worst tenth.
Each server recorded its metrics and the kernel's counters twice a second.

**The limit.** Plain TCP from two machines to a third delivered 180 to 485 MiB/s in 27 trios, with a median of 399. Clients use 19 of that at 6,000 PUT/s, and 44 at 15,000. A shard has one receiver, so the limit is its size over the rest.

| PUT/s | 6,000 | 6,000 | 15,000 |
|---|---|---|---|
| Lost bodies | 282,000 | 338,000 | 348,000 |
| **Healed, s** | **7.9** | **over 20** | **over 22** |
| Limit, s | 1.9 | 2.1 | 2.5 |
| First 1% of its bytes: half of the receivers, 90%, the last; s | 1, 1, 3 | 1, 1, 4 | 1, 6.5, 9 |
| Half of its bytes | 3, 4, 5.5 | 3, 5, 6.5 | 6, 10.5, 13 |
| All of its bytes | 4.5, 6, 7.5 | 5, 10.5, 16.5 | 20, over 22 |
| Receivers up to the 90%: user, kernel, disk wait, withheld, idle; % | 19, 40, 3, 4, 34 | 16, 37, 3, 4, 40 | 17, 37, 3, 6, 37 |
| Their disks busy, %; repaired MiB/s each | 27; 168 | 24; 155 | 29; 62 |
| Their batches that wait for a source, the controller, the disk; mean count | 9.4, 0.4, 1.1 | 9.1, 0.4, 0.6 | 4.8, **4.0**, **2.4** |
| Sources' senders that wait for credit, the rate, the socket; mean count | 0.74, 0.07, 0.10 | 0.70, 0.11, 0.10 | 0.35, 0.31, 0.04 |
| Decreases by the receivers' controllers; receivers with a false disk limit | 9; 3 | 15; 2 | **112; 18** |
| PUT p50 and p99 before; from the third second; ms | 16, 47; 18, 69 | 17, 90; 18, 113 | 22, 156; 28, 176 |
| PUT p99 in the second of the kill, ms | 88 | 245 | 463 |
| PUT and GET p99 ratio in the slowest 5 s | 1.56, 1.52 | 1.95, 1.36 | 1.99, 2.05 |

No answer was wrong. The volumes were nearly full in the last two runs, which followed others. 2,211 PUTs of the last got 507, and a full receiver may be why the second was not healed after its last transfer.

**Why the last were last.** In the first run one receiver had a false disk limit, with 8.7 batches waiting for it, and another had taken over a shard at 3 s. In the second, one had two shards, and the controller held the last at 50 MiB/s with half of its cores idle.
At 15,000 PUT/s the controller and the disk scheduler held nearly all. So the machines waited, and [the coordination changed](one-controller.md).

## At 74b0af65, on the same cluster

This has the [removal of the latency controller](one-controller.md) and the first [fix of the disk scheduler](disk-scheduler-on-noisy-hosts.md), and not yet the pause or the new choice of targets. Its runs lay between those above, after restarts of all nodes.

| PUT/s | 6,000 | 6,000 | 15,000 | none |
|---|---|---|---|---|
| Lost bodies | 303,000 | 309,000 | 302,000 | 284,000 |
| **Healed, s** | **over 14** | **6.5** | **9.6** | 3.5 |
| Receivers with all bytes: half, 90%, the last; s | 4.5, 6, over 14 | 4, 5.5, 6.5 | 6.5, 8, 9.5 | 2.5, 3, 3.5 |
| Repaired MiB/s each | 181 | 200 | 157 | 290 |
| PUT and GET p99 ratio in the slowest 5 s | 1.06, 0.76 | 1.95, 1.52 | 1.04, 0.63 | |

So these two changes took a receiver from 155 to 168 MiB/s to 181 to 200 at 6,000 PUT/s, and from 62 to 157 at 15,000. The last receiver of the first run is the case of [the pause](one-controller.md#the-pause).

## At 48e879a4, with the pause and the new choice of targets

A new cluster, with requests in rotation over all 90 gateways, including the killed one. **These hosts were much busier:** they withheld 13 to 17% on average, and 27 to 41% on the worst tenth.
Plain TCP delivered 87 to 466 MiB/s in 30 trios, with a median of 272; a tenth had at most 130. The zone is a second cluster on the same machines, and its limit is that of its 75 sources.

| Wiped; PUT/s | node; 6,000 | node; 6,000 | node; 6,000 | node; 6,000 | node; 15,000 | zone of 15; 6,000 |
|---|---|---|---|---|---|---|
| Lost bodies | 287,000 | 296,000 | 300,000 | 310,000 | 316,000 | 1,300,000 |
| **Healed, s** | **7.5** | **7.8** | **9.2** | **8.6** | **12.2** | **17.7** |
| Goal; limit, s | 6; 3.0 | 6; 3.0 | 6; 3.1 | 6; 3.2 | 8; 3.6 | 12; 4.2 |
| First 1% of its bytes: half of the receivers, 90%, the last; s | 1.5, 2, 3 | 1, 1.5, 3 | 1, 1.5, 1.5 | 1, 2, 2.5 | 1.5, 8, 11 | 1.5, 2, 2.5 |
| Half of its bytes | 3, 4.5, 5 | 3, 4, 5 | 3, 4, 5 | 2.5, 4.5, 6.5 | 4, 10.5, 12.5 | 7, 8.5, 9.5 |
| All of its bytes | 4.5, 6, 7.5 | 4.5, 5.5, 8 | 4, 6, 8.5 | 4, 6.5, 8.5 | 6, 13, 13 | 13, 15, 17.5 |
| Receivers up to the 90%: user, kernel, disk wait, withheld, idle; % | 19, 39, 4, 5, 34 | 18, 39, 4, 5, 34 | 16, 37, 5, 9, 32 | 19, 40, 3, 9, 29 | 20, 41, 4, 10, 24 | 16, 35, 5, 15, 30 |
| Their disks busy, %; repaired MiB/s each | 29; 203 | 30; 201 | 33; 195 | 32; 195 | 36; 139 | 40; 85, and as much sent |
| Their batches that wait for a source, the disk; mean count | 10.1, 0.7 | 10.1, 0.9 | 9.8, 1.0 | 10.3, 0.5 | 8.8, 1.2 | 11.2, 0.4 |
| Sources' senders that wait for credit, the rate, the socket; mean count | 0.43, 0.09, 0.22 | 0.56, 0.08, 0.13 | 0.46, 0.09, 0.26 | 0.56, 0.09, 0.23 | 0.38, 0.13, 0.27 | 3.2, 1.6, 0.2 |
| PUT p50 and p99 before, ms | 27, 98 | 19, 130 | 28, 127 | 24, 108 | 35, 228 | 23, 168 |
| PUT p99 in the two seconds of the kill, ms | 157, 288 | 199, 95 | 141, 107 | 112, 91 | **305**, 231 | **463**, 279 |
| PUT, GET p50 ratio from the third second | 0.91, 0.93 | 1.10, 1.06 | 0.85, 0.94 | 1.02, 1.20 | 0.94, 0.92 | 1.73, 1.68 |
| Their p99 ratio from the third second | 1.05, 1.46 | 1.37, 1.17 | 1.42, 1.16 | 1.63, 1.27 | 1.07, 1.05 | 1.50, 1.53 |
| The same with the first two | 1.45, 1.46 | 1.30, 1.17 | 1.27, 1.16 | 1.56, 1.16 | 1.14, 1.05 | 1.58, 1.64 |
| The same in the slowest 5 s | 1.45, 1.60 | 1.37, 1.17 | 1.45, 1.16 | 1.76, 1.40 | 1.27, 1.21 | 1.82, 1.89; p50 **2.09** |

- No request of these runs failed, and no answer was wrong. Two control runs had p99 ratios of 0.54 to 0.99.
- Eleven generators then read their 6.3 million preloaded objects back without an error. The other four reached the test's timeout of 150 s.
- The volumes were nearly full at 15,000 PUT/s. Its receivers after 8 s were mostly the emptied nodes, which fits [moves away from full ones](bug-rebuild-fills-its-receivers.md), and some continued after the cluster was healed.
- A second run at 15,000 PUT/s filled them: 11,467 PUTs failed, the listed ones with 507, and it had not healed after 19 s. Its p99 ratios were **2.5 and 3.1**.
- Two zones of 5 in 30 machines, at 5ea3a86c, healed in 15.4 s and over 22 s, at PUT p99 ratios of **2.3 and 3.3**. In the first, three machines waited for their disks at once for 25 to 54% of two seconds.
  In the second, the withheld share of three went from under 20% to about 60%. The rebuild's own load on shared hosts may have caused both.

## At a418e1bb, the final code

Three later changes restore P4 at a cost in speed: [gaps on the log's disk](bug-repair-saturates-the-log-disk.md), [the sources' own pings](capped-links.md), and the end of the [extra half round trip](one-controller.md#half-a-round-trip-more).
The method is the same, on a new cluster whose hosts withheld 4 to 5%, and 10 to 14% on the worst tenth. Plain TCP delivered 244 to 503 MiB/s, with a median of 367. No request failed, and no answer was wrong. The zone was not repeated.

| PUT/s | 6,000 | 6,000 | 6,000 | 15,000 |
|---|---|---|---|---|
| Lost bodies | 287,000 | 292,000 | 296,000 | 303,000 |
| **Healed, s** | **7.2** | **6.8** | **8.9** | **14.1** |
| Goal; limit, s | 6; 2.2 | 6; 2.2 | 6; 2.2 | 8; 2.4 |
| First 1% of its bytes: half of the receivers, 90%, the last; s | 1, 2, 2 | 1, 1, 1 | 1, 1, 1 | 1, 3, 3 |
| Half of its bytes | 3, 4, 5 | 3, 4, 4 | 2.5, 3.5, 6 | 4, 7, 10 |
| All of its bytes | 4.5, 6.5, 7 | 4.5, 6, 6.5 | 4.5, 5.5, 8.5 | 6.5, 12, 14 |
| Receivers up to the 90%: user, kernel, disk wait, withheld, idle; % | 20, 42, 3, 2, 33 | 20, 42, 3, 2, 33 | 19, 41, 3, 1, 35 | 21, 46, 4, 4, 25 |
| Their disks busy, %; repaired MiB/s each | 28; 175 | 26; 179 | 26; 177 | 38; 125 |
| Their batches that wait for a source, the disk; mean count | 10.0, 0.5 | 10.2, 0.4 | 10.2, 0.7 | 8.2, 0.9 |
| Sources' senders that wait for credit, the rate, the socket; mean count | 0.74, 0.09, 0.12 | 0.74, 0.08, 0.11 | 0.76, 0.07, 0.11 | 0.57, 0.18, 0.11 |
| PUT p50 and p99 before, ms | 18, 89 | 15, 55 | 14, 51 | 20, 130 |
| PUT p99 in the two seconds of the kill, ms | 110, 80 | 74, 47 | 63, 45 | 258, 177 |
| PUT, GET p50 ratio from the third second | 0.97, 0.93 | 1.24, 1.26 | 1.22, 1.33 | 1.20, 1.18 |
| Their p99 ratio from the third second | 0.76, 0.51 | 1.08, 0.98 | 1.66, 1.78 | 0.75, 0.63 |
| The same with the first two | 0.89, 0.65 | 1.12, 1.22 | 1.23, 1.71 | 1.02, 1.01 |
| The same in the slowest 5 s | 0.88, 0.65 | 1.15, 1.49 | 1.91, 1.80 | 1.43, 1.46 |

**Why the last were last.** On these quiet hosts the windows set the rate: the senders wait for credit, and the last receivers had 28 to 41% of their cores idle. The last of the first run had taken over its shard at 2 s.
At 15,000 PUT/s the last had **two shards** although most nodes had none; why the planner chose it was not traced.

## What still stands in the way

A rebuild takes 2.5 to 4 times the limit of the median link. Half of the receivers finish within about twice that limit. The list describes the busy hosts of 48e879a4.
On quiet hosts the windows come first: they tolerate 1.4 times the usual round trip, which leaves p50 ratios of 1.0 to 1.3 here, but any more broke the bound on one machine and on capped links.
A window that follows the usual latency of whole requests could use that room. It is not built.

1. **A shard has one receiver and two sources.** 6 s need 155 MiB/s on all 24, and a fifth of these machines delivered under 180 by plain TCP without any clients.
   The last receivers were successors that began at 2 to 3 s, two with 27 and 35% withheld that had seemed fast at the plan, and one whose sources had 26 and 52%.
   Only several receivers for one shard, or smaller shards, can average that out.
2. **The first bodies arrive after 1 to 1.5 s,** which the election, the plan and the snapshot take on these machines. The simulation has no fixed wait there.
3. **A receiver gets 200 of the 253 MiB/s that clients leave of the median link.** Without an effective window the rate was [hardly higher](one-controller.md#two-designs), and latency doubled.
   In the zone every node also sends, and p50 is already at 1.7 to 2.1 times with 30% of the cores idle. So there the bound is the limit, and only less processor time per byte would help.
   Kavrel itself used 1.0 of the 2.0 busy cores, against 0.6 of 1.1 before the wipe; the rest is mostly the machines' tunnel.
