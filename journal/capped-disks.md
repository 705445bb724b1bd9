# Capped disks

**Problem.** After the [disk scheduler](disk-scheduler.md), one receiver of 4 MB bodies got 59% of what clients leave, GET p99 was 2.6 to 3.95 times
its baseline in the slowest five seconds, and closed-loop writers got 168 MiB/s per disk in one run and 118 in the next.

**Method.** Six four-core virtual machines and a generator. Disks are capped at 400 IOPS and 200 MiB/s and run ext4 without a journal; metadata is on tmpfs.
The hosts took up to 1.9 cores from a machine, for tens of seconds, so latency ratios are noisy. No request failed and no answer was wrong.

## Finding the limit

The model test's minimum for large bodies on Firecracker's limiter had been lowered from 131 MiB/s to 105. It is 131 again. Ten seeds:

| Design | MiB/s | |
|---|---|---|
| The rate of the last two intervals between pauses | 111-131 | It measured 164 to 187 of 200 MiB/s. |
| Raise the rate until the next pause, and remember it without a hold | 144-150 | Client p99 was up to 7.6 times its baseline. Six other sets of constants also failed. Not committed. |
| Count the tokens that a pause of a whole period loses | 118-138 | |
| **That, over all consecutive intervals** (chosen) | 133-139 | A request that spans a pause no longer biases the sum. |

- **A memory cannot help the first rebuild,** since clients alone never reach the read limit. Even one pause is 2% of five seconds.
- **Declared limits.** The profile's cap is a control group's, so the node now reads it. On the model, p99 then stays within twice its baseline in the first
  five seconds. This does nothing for a hypervisor's cap or a physical disk. Two real sources paused 3 to 7 times per run of small bodies, and 17 and 75 times
  without it. A third paused 200 times with it and 19 without. The gain in latency is within the noise, and the runs without it were 5% faster or more.
- **A false limit of 1.5 MiB/s.** If pauses continued under a limit on IOPS, one on bytes was added. Recovery's reads of 4 KiB on an idle disk, which ignored
  limits, did that, and the next two minutes of repair would have obeyed it. An idle disk now obeys its limits. The false limit was then seen once more,
  so the rule was removed, after the runs below.
- One receiver fell from 160 to 120 MiB/s after two stalls and stayed there, probably under a measured limit. Declared limits now exclude measured ones.

## Rebuilds

One node is wiped. Ratios are those of its shards, PUT first and then GET. † marks a build that ignores the control group.
The runs of small bodies share one cluster, which grew from about 80,000 objects to 110,000.

| Bodies; PUT/s, GET/s | Lost | Healed, s | MiB/s | p50 | p99 | p99 in the refill | p99 in the slowest 5 s |
|---|---|---|---|---|---|---|---|
| 64-256 KiB; 80, 160 | none | | | 0.99, 0.97 | 0.98, 1.01 | | 1.12, 1.07 |
| | 40,455 | 24.2 | 262 | 1.30, 1.43 | **2.03, 2.01** | 1.12, 1.07 | 2.90, 3.33 |
| | 44,975 | 23.3 | 303 | 1.10, 1.04 | 1.20, 1.37 | **2.40, 2.35** | 3.05, 3.02 |
| | 49,915 | 23.1 | 339 | 1.35, 1.27 | 1.42, 1.28 | 1.09, 1.00 | 2.52, 3.50 |
| † | 54,924 | 21.2 | 407 | 1.55, 1.55 | 1.89, **2.19** | | 2.60, 3.50 |
| 4 MB; 16, 24 | none | | | 0.84, 1.01 | 1.35, 1.06 | | 1.68, 2.12 |
| | 1,681 | 17.1 | 377 | 1.53, 1.39 | 1.16, 1.58 | **2.07**, 1.43 | 2.40, 3.19 |
| | 1,220 | 11.2 | 414 | 1.03, 1.26 | 0.93, 1.64 | 0.99, 1.01 | 1.36, 2.40 |
| | 1,219 | 15.1 | 309 | **2.03**, 1.23 | **3.72, 2.24** | 1.69, 0.79 | 3.95, 2.44 |
| † | 2,075 | 15.4 | 516 | 1.43, 1.18 | 1.78, 1.49 | | 2.10, 1.66 |
| 4 MB, three nodes; 8, 12 | 1,195 | 32.1 | 142 | 1.42, 1.22 | **2.13**, 1.64 | | 4.11, 4.41 |
| | 1,195 | 31.9 | 143 | 1.06, 1.07 | 1.40, 1.36 | | 3.80, 2.57 |
| | 1,195 | 31.4 | 145 | 1.03, 0.94 | 0.97, 1.07 | | 1.12, 5.69 |
| † | 1,195 | 30.0 | 152 | 1.28, 1.03 | 0.84, **2.09** | | 1.98, 6.81 |

- **The single receiver was bound by the link's pace,** which took 33 s to reach the disk's limit: 91 MiB/s in all. With the window that replaced it, sources send
  about 160 MiB/s from the second second on, of the 169.5 that clients leave. They send 1.09 to 1.10 times the lost bytes, so the result is 84 to 86%, against a goal of 85%.
- **Wrong guess: the first pauses alone cause the slowest five seconds.** They are as slow with declared limits, and now occur at any time of the rebuild or the refill.
  Stolen cores are a likely cause, but were not separated from repair's own load. With 4 MB bodies, five seconds hold about 50 requests, and the control run exceeds 2 too.

## Closed-loop writers

128 writers of 64 to 256 KiB, in MiB/s of bodies per disk:

| | Runs |
|---|---|
| No cap | 162, 161 |
| Capped | 144, 132, 125, 151 |
| Capped, with one writer while batches are delayed (not committed) | 126, 142 |
| That, with 256 clients | 152 |

The goal of 160 is what these machines reach without a cap, where the two slowest are 80% busy. The cap adds the wait for one of 88 batches a second, of 4.2 to 4.7 device writes each.

## Device writes per sync

A probe with 100 direct writes of 160 KiB, 12 ms apart. The flush counts as one.

| ext4 | Preallocated | Appended | Written before | The same with `RWF_DSYNC` |
|---|---|---|---|---|
| With a journal | 3.0 | 3.0 | 2.0 | 2.0 |
| Without one, also with `lazytime` | 3.0 | 3.0 | 3.0 | 3.0 |

So without a journal even recycled segments would take three. With one, the zeros already give small batches the same path, and recycling needs deletions and
compaction, which copies every live body. It was not built. Syncing another, unchanged file would save the inode, but no file system promises that this is durable.
