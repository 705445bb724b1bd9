# One controller on each node, on the tail of its own clients' latency

## Problem

300,000 bodies took 33.5 s on tmpfs, and a plain copy takes 3 to 10 s. The [start rate](bug-rebuild-exceeds-latency-bound.md) began at 8 MiB/s, doubled every 2.8 s, paused every 16 s and aimed at the mean.
Both it and the [first tail controller](repair-controller.md) had the receiver take the worst report of all sources, so [noise added up](bug-latency-variance-slows-a-rebuild.md).

## Method

`kavrel-bench heal --no-refill --settle 1s --baseline 5s --dir /dev/shm` on an idle 32-core virtual machine, one run for each row unless a cell lists several.
Runs skipped the final read-back unless stated; their GETs under load were checked, and none failed.
The first two runs on a fresh machine ended at their timeout of 100 s. The likely cause is the host's first mapping of 75 GB, so later series filled tmpfs once beforehand.

## The ceiling, without any pacing

These precede the changes to the chunk store and to snapshots, and had four background writers as a switch.

| Case | Healed, s | Plateau, MiB/s | PUT, GET p99 ratio |
|---|---|---|---|
| `single-replica` | 10.0 | 2,950 | 2.9, 3.4 |
| Without the disk scheduler too | 8.7, 8.8 | 3,250 | 2.3, 3.0 in both |
| That with 16 processors | 8.8 | 3,150 | 2.2, 2.6 |
| That with a cap of 16 GiB/s and three times the memory, on a disturbed host | 12.2 | 3,000 and then 2,400 | 1.4, 1.8 |
| `wiped-node --objects 15000 --put-rate 500` | 0.64 | 8,400 | **13, 15** |
| 2,500 bodies of 4 MB | 4.3 | 3,200 | 1.3, 1.7 |
| `overflow --put-rate 2000 --outage 20s` | 1.8 | | **4.7** |
| `bad-source` | 4.4 | 3,000 | **92, 184** |

So the pipeline was fast enough, and neither processors nor memory limited it. Of its first 2.5 s, 1.5 were the snapshot, and 1.0 the reference scan and the count of the missing set.

## Design

[The manual](../docs/architecture.md#rate) has the rules. The reasons:

- **Each node judges and delays only itself.** No report crosses the network, so nothing adds up. A delayed source loses its batches to the others through the existing windows and hedges.
- **The limits are relative to the usual p50 and p99,** and a cumulative sum allows 0.75% beyond that of p99. A lognormal tail with a sigma of 0.75 uses a quarter of that.
- **A slack of 1.5 ms** stands for the rest of a request, because a write of 0.4 ms can triple unnoticed.
- **No ramp and no periodic pause.** The floor is a due time for each batch, with 30 s of credit. So the rate can fall to 8 MiB/s, where latency counts as usual again. That is a pause on demand.
- **A decrease starts from the delivered rate,** which on a saturated device is its sustained limit. One overload may be a stall, and is undone at once. The third makes growth slow.

## Each part

| Change | Case | Without | With |
|---|---|---|---|
| All, with the new chunk store and snapshots | `single-replica` | 33.5 s | 8.5 s; p50 ratios 1.17 and 1.12, p99 ratios 1.75 and 1.99 for PUT and GET |
| Fetches follow the scan, which also counts | the same: from the end of the snapshot to the first batch | 1.0 s | under 0.25 s |
| The links' windows, which stay | 130,000 bodies | 3.8 s; p99 ratios 3.9, 5.4, on a host that withheld a core | 4.1 to 4.3 s; 1.7 to 1.9, 2.2 to 2.6 |
| The controller | `single-replica` on tmpfs | | no decrease in five runs |
| The controller | 30,000 bodies on the virtual disk | 6 to 29 s at p99 ratios of 3.8 to 72, at ff7e82e without its start rate | 3.9 s at 2.09, with three decreases on each source |
| The controller | model: a disk that falls to 400 MiB/s after 40 MiB, 1 GiB or 8 GiB; p50, p99 ratio | 4.4, 2.7 | 1.0, 1.2 to 1.8, at 90 to 98% of what clients leave; 1.0, 1.1 to 1.4 in the next rebuild |
| The controller | model: a shared disk of 200 MiB/s | 44 s; 7.1, 2.1 | 51 s; 1.4, 1.3 |
| The controller | model: 16 GiB beside a natural tail, 32 nodes | 8 s | under 9 s on each; the start rate took 239 s with 16 sources |

Latency with another cause costs a rebuild of 16 s this much in the model: 0.3 s for one stall, 2.2 s for a slow second, 4.3 s for a lasting tenfold rise,
and 35 s for a stall in every second that begins with the rebuild. The last looks exactly like harm until the rate has reached its minimum.

## The tail on tmpfs was the kernel's time slice

GET p99 still doubled, whatever the rate (see the next section). In a trace, goroutines rarely waited over 1 ms for a processor, but a source's writer ran for 10 to 20 ms without blocking.
This kernel packs threads onto few cores, so a woken thread waits for the writer's time slice. Now the writer calls `sched_yield` after each write, and a receiver after hashing 256 KiB.

| `single-replica`, alternating | Healed, s | PUT p50 ratio | PUT p99 ratio | GET p99 ratio |
|---|---|---|---|---|
| Without; the first with the read-back | 8.5, 8.9 | 1.15, 1.09 | **2.07**, 1.73 | **2.73**, 1.99 |
| With | 9.2, 10.2 | 1.05, 0.98 | 1.40, 1.45 | 1.58, 1.53 |

The second run of each row had a slack of 1 ms, which caused no decrease, and a host that withheld half a core. The bound outranks the 0.7 s.
The measured build yielded at every rate. A link below 128 MiB/s now does not, because each yield on a saturated core costs a time slice, and the floor must hold there.

At 678c517, three runs with the read-back took 13.2, 9.3 and 9.1 s, at PUT p99 ratios of 2.84, 1.32 and 1.31. The slow one was the first on its machine, although tmpfs had been filled once.
It used 5.0 CPU-seconds per GiB instead of 3.5, which would fit the host's first mapping of that memory. That was not checked.

At 627de9a, a fresh machine filled 103 GiB of tmpfs at 5.8 system seconds per GiB, and a second time at 0.73. So the first touch of a third of the 18 GiB would explain the slow run, although that does not prove it.
After both fills, five runs with the read-back took 11.0, 10.5, 8.7, 8.9 and 9.1 s, at p99 ratios of 1.30 to 1.69. **So 10 s held in three of five.**
In the first two, the virtual CPUs waited 161 and 116 s for the host's, against 9 to 21 s, and the latency before the wipe was higher too. The second of the kill had ratios of 1.2 to 1.8, and in the last run 3.1 and 3.8.

## Tried without a gain

- **No transparent huge pages.** A trace of a fresh receiver had goroutines that ran for 7 to 14 ms, which fits the first touch of a huge page. Without them, the ratios were 1.73 and 2.17.
- **No clients at the receiver's gateway:** 1.66 and 2.33. So the receiver's process is not the cause of the remaining tail.
- **A cap of 1,150 MiB/s on each source:** 5.5 s instead of 4.1, at 1.76 and 2.09. So the tail hardly depends on the rate, and a stricter controller would only cost time.
- **A slack of 1 ms,** because a PUT adds up two parts that each have it. Its one run on the virtual disk met that disk's slow state after 2 s, continued at 40 to 50 MiB/s and took 25 s.
  A timeout discarded its latencies. The next run, with 1.5 ms, took 4.9 s at PUT and GET p99 ratios of 1.91 and 1.42.

## Open

- **`wiped-node` heals in 1.2 to 1.8 s, but its only whole second has a p99 of 17 to 44 ms** against 4.5. It had 14 to 28 ms with a rebuild of 10 s, which diluted it. No controller on p99 can act within that second.
- **`overflow` heals in 2.7 s,** with a p99 of 18 ms in the second of the resumption, in which under 4 MiB of bodies arrive. The next second has the usual 4 ms.
- **`bad-source` heals in 7.5 s.** The two seconds in which the source is paused have a p99 of 200 to 420 ms, and PUTs have 243 ms in one later second. The others have 5 to 8 ms against 4.
- **CPU:** 3.5 s per GiB with bodies of 64 KiB and 2.9 with 4 MB, including the failover and the snapshot; the goal is 2.2. System calls are 44% of a receiver's profile, half of them writes to tmpfs, and hashing is 9%.
- **The links' calibration remains:** 70 ms in every 2 s. In the [model](repair-window.md), a rate alone cannot fill 85% of a link within the bound, so the windows stay as that resource's scheduler.
- **The two runs on a disk that ff7e82e left unfinished after 40 s** kept no output, so their cause is inferred. Its rate stops growing at a slowdown of 1.25, which that disk showed in its slow state (p50 ratio 1.27).
  At its floor, 1.8 GiB take four minutes, and at the 40 to 50 MiB/s of the run above they take 40 s. The same build on a busy disk showed only its ramp and no stall.

## Questions for separate machines

1. Does one receiver on disks capped at 400 IOPS and 200 MiB/s, and on links of 1 Gbit/s, get 85% of what clients leave, with p99 within 2 in every 5 s? Six servers and a client suffice.
2. Does one of 90 nodes heal 300,000 bodies in 8 s at 6,000 PUT/s, with p99 within 1.5 times that of control runs, and what limits it at 15,000?
   One machine cannot say: the cluster holds 1.7 TB, and each of its 24 receivers needs its own cores and link. It takes 90 four-core servers, as in the [earlier runs](scale-runs.md), and 15 clients for the preload.

Both use `kavrel-bench load --fault-at`. `kavrel_pace_decreases_total` shows which operation limited which node.
