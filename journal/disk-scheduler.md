# Disk scheduler

**Problem.** Fixed limits per class (four reads, 512 KiB per write, 2 MiB per sync) suited no disk. On the hard-disk profile, a
receiver spent all 400 IOPS on 23 MiB/s, and 4 MB bodies raised GET p99 4.6 times.

**Method.** `internal/iosched` runs against five disk models on a simulated clock. Real figures are from six four-core virtual
machines with disks capped at 400 IOPS and 200 MiB/s, ext4 without a journal, and metadata on tmpfs. `docs/performance.md` has the final runs.

## Costs and order

A service time runs from the later of a request's start and the previous completion. That is exact for a disk that serves one
request at a time. On an SSD it falls as concurrency rises, so one rule in units of cost gives a hard disk one background
request and an SSD up to sixteen. Each sample corrects the fixed and the per-byte term by their shares.

| Model, 160 KiB bodies unless stated | Client writes, reads per s | Repair, MiB/s | Worst client ratio at p50, p99 |
|---|---|---|---|
| 8 ms seeks and 200 MiB/s, receiver | 5, 10 | 124-127 | 1.61, 1.64 |
| The same, 4 MB bodies | 4, 4 | 111-119 | 1.58, 1.25 |
| The same, source | 10, 20 | 12 | 1.92, 1.38 |
| SSD of 2,000 MiB/s, receiver | 500, 500 | 1,448 | 1.68, 1.92 |
| The same, source | 500, 500 | 1,842 | 1.71, 1.79 |

Ratios include 2 ms for the network. No model has a write cache. With one, a client's flush waits for the unsynced repair
bytes, so a run is limited to eight pieces; no physical disk was measured.

On one shared disk of an overloaded machine, three nodes healed 46,500 bodies in 12 s at p99 ratios of 1.85 (PUT) and **3.33** (GET).
The previous release took 34 s at 2.03 and 1.78. That is one run each, with the second design below. No scheduler sees another node's I/O.

**Source reads stay one per body.** A disk interleaves 24 shards, so a shard's bodies of 160 KiB are 3.8 MiB apart on average,
and by calculation only an eighth of the gaps are cheaper to read than to skip. A segment per shard would end group commit. Five
capped sources still feed one receiver, and with 4 MB chunks a seek is under a third of a read. Neither alternative was built.

## Capped disks

A probe showed that a capped disk has no cost to learn: 40 reads take 0.1 ms each, and the next takes 96 ms. Repair that runs
whenever the disk is idle therefore keeps it paused 95% of the time. The limit must be learned from the pauses.

| Design | Commit | Result |
|---|---|---|
| Limit the rate after any pause, and double it every 0.5 s | "Schedule each disk's I/O by class and learned cost" | An uncapped SSD model with a random pause each second healed at 12 to 764 MiB/s instead of 1,270. |
| Enforce the highest recent rate after two bursts with equal pauses | "Overwrite zeros with small batches, and ignore random disk pauses" | Passed the models of that time. Real disks gave GET p99 ratios of 1.60 with one receiver and **4.82** in a spread rebuild, with estimates of up to 843 IOPS. |
| Enforce the rate between three evenly spaced pauses | "Measure a capped disk's rate between its pauses" | Within about 5% on the model of Linux's limiter. |
| **The same for each direction** (chosen) | "Learn the limits of reads and writes separately" | Real sources learned 387 to 400 IOPS in three to five pauses. The spread rebuild had GET p99 ratios of 1.35 and 1.37, at 259 and 273 MiB/s instead of 239. |

- **Wrong guess: a token bucket with a timer of 100 ms.** The pauses end 100 ms apart but differ in length, as under Linux's
  `io.max`, which grants tokens in steps. A probe that runs flat out cannot tell the two apart.
- **Wrong guess: one limit.** A node made 400 reads and 200 writes in each second, so each direction has its own. Finished
  writes had hidden the pauses of reads. Without evidence a limit counts both directions, which cost a modelled source 18%.
- A hold of 30 s meant six pauses in the first minute, which is 1% of the time and so decides p99. The hold is two minutes.
- A source's first pauses cannot be avoided, so GET p99 exceeds the bound in the first seconds of a rebuild.

## Device writes per sync

A probe with direct writes of 160 KiB and `fdatasync`, on the capped disk:

| Target of the write | Device writes | Syncs per second |
|---|---|---|
| Preallocated blocks, with or without `O_DSYNC` | 4.0 | 100 |
| A hole, or the end of the file | 3.0 | 133 |
| Blocks that were written before | 2.1 | 188 |

Holes would give up the early failure on a full disk. So a write of small batches is extended with zeros, within the same device
request. A node then took **3.1 to 3.5** writes per batch instead of 4.0 to 4.3, for twice the bytes. The third is probably the inode: this
file system writes it for a new modification time, and the probe's writes shared a clock tick.
On ext4 with a journal, on a loop device, it took 2.3 to 2.7 writes and 1.1 to 1.3 flushes instead of 3.0 to 3.1 and 2.0.

Under 128 closed-loop writers, the disk answered so fast that batches held one body until it paused. Delaying batches to the
learned IOPS took each disk from 118 MiB/s of bodies to 151 and 158 with the second design above, and to 168 with the last.

## Start-up

The chunk store alone, with 186,000 sparse segment files on one capped disk and a cold cache:

| | Serves after, s | Device reads | All sizes checked after, s |
|---|---|---|---|
| One `stat` per segment first | 39.5, 40.2, 41.7 | 3,600-3,800 | the same |
| **64 first, and the rest while serving** | 5.5, 5.4, 5.3 | 2,300 | 41.1, 40.3, 40.4 |

What remains is the listing of the directory, at 80 names per read. It finds the segments whose rows a crash lost, which may
hold acknowledged bodies. Disks are listed concurrently, so twelve of them should take a twelfth of the time.
