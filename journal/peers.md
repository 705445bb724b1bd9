# Four other stores in the same run

**Problem.** The speed goal names the best peer, but only Ceph had been run beside Kavrel, for 4 s at a time, on a build that
predates the present pacer, and without a look at the repair backlog.

**Method.** Server code of 1531d40, the baseline, and four peers: six nodes each on one 32-core virtual machine, three rounds in
different orders. The load generator and the start scripts were not Kavrel's. A cluster ran 500 PUT/s, 4 KiB and 64-256 KiB in
turn; 4 MiB, each tmpfs workload and GET had new clusters. SeaweedFS had one filer for PUT and six for GET and healing. Garage was
not given 500 PUT/s, which is five times what it takes. No measured request failed or was wrong. SeaweedFS failed seven warm-up PUTs.

| Workload | Kavrel | Baseline | Ceph | SeaweedFS | Garage | MinIO |
|---|---|---|---|---|---|---|
| PUT/s, disk | 2,040; 2,170; 2,042 | 1,403; 1,209; 1,096 | 1,061; 1,237; 1,167 | 1,030; 928; 1,009 | 102; 88; 97 | 419; 436; 497 |
| PUT/s, tmpfs | 5,778; 6,357; 6,111 | 5,327; 6,330; 5,417 | 3,115; 2,357; 2,044 | 2,321; 2,192; 1,614 | 1,414; 1,196; 1,157 | 2,448; 2,357; 2,549 |
| Its CPU-ms, all nodes | 4.1; 3.9; 4.2 | 4.7; 4.2; 5.0 | 8.6; 10.9; 12.6 | 11.3; 12.2; 15.1 | 13.3; 15.8; 16.3 | 11.5; 11.9; 10.9 |
| PUT p50 at 500/s, ms | 8.1; 6.4; 6.7 | 7.2; 8.2; 8.6 | 33.3; 20.1; 15.5 | 29.9; 39.5; 34.3 | not run | 25.9; 2,414; 12.0 |
| PUT p99 at 500/s, ms | 21.9; 11.1; 24.8 | 20.2; 20.6; 252 | 66; 37.8; 41 | 51; 91; 149 | not run | 1,447; 4,014; 1,358 |
| PUT/s of 4 KiB, disk | 8,322; 11,355; 10,692 | 8,352; 8,804; 8,621 | 1,509; 2,711; 2,892 | 1,670; 1,509; 1,696 | 107; 101; 101 | 560; 413; 556 |
| PUT of 4 MiB, disk, MiB/s | 399; 418; 356 | 280; 249; 221 | 262; 248; 286 | 313; 319; 294 | 169; 155; 161 | 605; 409; 408 |
| PUT of 4 MiB, tmpfs, MiB/s | 1,153; 1,205; 1,120 | 1,110; 1,271; 1,267 | 667; 673; 658 | 815; 948; 773 | 851; 823; 797 | 2,417; 2,224; 2,254 |
| GET/s, Zipf | 24,567; 19,118; 19,068 | 13,991; 11,487; 16,036 | 10,924; 9,142; 8,324 | 8,314; 6,452; 8,788 | 6,496; 5,387; 3,901 | 3,446; 3,178; 2,570 |

The disk's write limit before the small PUTs, between them and the 4 MiB ones, and afterwards was 1,117, 1,121 and 1,182 MiB/s in the
first round, 1,016, 1,071 and 1,134 in the second, and 1,204, 1,321 and 838 in the third. A share of the limit uses the mean of the two
nearest. The host withheld up to six cores in the first round's small PUTs on disk, most from Ceph, and about two at most in the table's other runs.
Kavrel's count of missing bodies, read once a second, was zero in every PUT run and rose to 18,000 in the rebuilds.

Ceph is the best peer with small objects on disk, so adding the others changed no ratio there. The disk did: twice Ceph's rate would
need 98% of it. Kavrel's gain over the baseline is no smaller than before, so the lower rates do not point to a regression.

**The repository's own command,** `bench/compare.sh` with its defaults, ran half an hour later, alternately. Both stores were slower by then.
GET falls below twice Ceph's here, so that goal is not reliably met.

| Workload | Kavrel | Ceph | Ratio of medians |
|---|---|---|---|
| PUT/s | 1,602; 1,640; 1,625 | 799; 995; 1,076 | 1.6 |
| PUT/s of 4 KiB | 6,882; 6,757; 7,429 | 806; 2,161; 1,611 | 4.3 |
| GET/s, Zipf | 13,921; 15,053; 18,335 | 7,347; 8,929; 8,232 | 1.8 |
| PUT p99 at 500/s, ms | 17.7; 21.0; 16.7 | 161; 42.1; 66.5 | 3.8 |

Its new store scripts ran once each, for 3 s: SeaweedFS took 915 PUT/s, Garage 97 and MinIO 510, close to the first table. MinIO ran
in a changed root directory, because it does not start on loopback addresses in a container.

## Reads: a wrong guess

During the Zipf reads the disk delivered about 1,200 MiB/s, of a limit of 1,300 to 1,450. The chunk cache has only 11% of `--memory`,
so lending it the idle upload share looked promising. A larger `--memory` shows the most that this could gain:

| `--memory` | GET/s, alternating |
|---|---|
| 2 GiB | 20,793; 17,186; 20,381 |
| 4 GiB | 20,698; 21,315; 19,645 |
| 8 GiB | 20,123; 23,173; 19,344 |

The ranges overlap, so it was not built. In 10 s each gateway sees about 33,000 reads of 40,000 keys, and most misses are probably first
reads. Writes bypass the page cache and do not fill the chunk cache. A longer run would separate the sizes, and was not made.

## Why a rebuild sits at the floor

In each of Kavrel's rebuilds the generator retried 85 PUTs, around the restart of the wiped node. One of the three took 60 s instead of 18, with long stretches at about 100 bodies a second. Five more were traced, directly
after each other: 27, 33, 66, 43 and 68 s, at PUT p99 of 27, 24, 240, 25 and 686 ms. They show two causes.

- **The disk slows down.** In the runs of 66 and 68 s the device's own mean write time rose from under 1 ms to 2-38 ms for 25 to 40 s,
  while it wrote less than before. Both began after about 30 GB of writes. Repair stayed at its floor, and clients were slow anyway.
- **A stall outlasts itself.** The count of slow operations decays with a time constant of 4 s, and the pace falls until the count is
  under 1%. One second with a mean commit of 14 ms cost about 10 s near the floor, with commits back at 5 ms. After the disk's slowdown
  it was about 14 s.

Clamping the count would shorten that. It was not tried: the long memory is what keeps stalls that repair causes under 1% of the
requests, and without the count p99 was worse at full size (`repair-pacing.md`). The scrub was suspected, because its reads appear
during both slowdowns, but they begin seconds later and continue after the latency has recovered.

## The earlier comparison

Runs of 4 s with `bench/compare.sh` and 20,000 objects, on a disk that wrote 2,400 to 2,900 MiB/s. PUT reached 71 to 80% of
its limit for three copies.

| Workload | Kavrel | Baseline | Ceph | Over Ceph | Goal |
|---|---|---|---|---|---|
| PUT/s, disk | 4,376 (4,095-4,394) | 3,170 (3,096-3,266) | 1,813 (1,575-1,971) | 2.4x | 2x met |
| PUT/s, tmpfs | 8,629 (8,171-9,586) | 7,928 (4,665-8,157) | 3,020 (2,664-3,181) | 2.9x | 15,000 missed |
| Its CPU-ms, all nodes | 2.86 (2.65-2.89) | 3.38 (3.35-5.34) | 8.15 (7.82-8.23) | | 1.5 missed |
| PUT p50 at 500/s, ms | 4.2 (3.9-4.4) | 4.3 (4.3-4.4) | 15.2 (14.2-15.4) | 3.6x | 4 missed |
| PUT p99 at 500/s, ms | 5.9 (5.6-6.0) | 6.3 (6.0-6.4) | 20.6 (19.2-21.8) | 3.5x | 10 met |
| PUT/s of 4 KiB, disk | 11,748 (9,537-12,645) | 10,111 (9,911-11,810) | 3,102 (2,481-3,267) | 3.8x | 10x missed |
| PUT of 4 MiB, tmpfs, MiB/s | 1,637 (1,040-2,056) | 1,374 (787-1,914) | 1,135 (845-1,161) | 1.4x | 2x missed |
| PUT of 4 MiB, disk, MiB/s | 325 (307-723) | 632 (497-753) | 585 (552-651) | 0.6x | see below |
| GET/s, Zipf | 30,414 (20,687-31,368) | 29,275 (27,168-31,166) | 8,445 (8,362-10,702) | 3.6x | 3x met |

Only the gains over the baseline in PUT on disk and in CPU time clearly exceed the baseline's range. SeaweedFS and Garage
were not run beside these. MinIO, which stores 1.5 copies, is faster with 4 MiB objects on tmpfs: in alternating runs of 3 s it
took 2,033, 2,394 and 2,651 MiB/s, and Kavrel 1,399, 1,606 and 1,805, or 0.7 times as much.

The 4 MiB run on disk directly follows `put`, in which Kavrel writes the most, and probably meets the disk's throttling:
its p99 is over a second. Run alone on another machine, it gave 507, 528 and 480 MiB/s, three copies of which are 110 to
121% of what `kavrel-bench disk` measured there.

With 40,000 objects, 500 PUT/s and one of six nodes wiped, Kavrel restored about 20,000 objects in 12.9, 39.2 and 14.9 s,
and Ceph 15,576, 9,434 and 16,142 in 80, 56 and 53 s. That is 8.0, 3.0 and 4.4 times Ceph's rate, against a goal of 4. PUT p99
meanwhile was 15 to 32 ms, and Ceph's 650 to 5,200 ms. Only in the second pair did the host withhold as much CPU time from both,
five cores; in the others it took more from Ceph. So the goal is not shown to be met.
