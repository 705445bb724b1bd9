# Baseline

The first working version is commit 9950832, "Hash bodies with single-threaded AVX-512 BLAKE3". It has
the final architecture: one process per node, Raft, direct I/O, peer TLS and a rebuild after a wipe. Later versions are
measured against it with the current harness:

    git worktree add ../baseline baseline && (cd ../baseline && go build -o bin/ ./cmd/kavrel)
    kavrel-bench heal --binary ../baseline/bin/kavrel --scenario single-replica --delete-wiped --settle 15s

## Its figures for the main job

A 32-core AMD EPYC virtual machine with one disk, three runs each.

| Scenario | Healed, s | PUT/s meanwhile | PUT p50 ratio | PUT p99 ratio |
|---|---|---|---|---|
| `single-replica`, 300,000 bodies, disk | 40.7, 43.5, 62.0 | 500 | 1.45, 1.64, 2.03 | 3.54, 3.61, 6.96 |
| `wiped-node`, 35,600 to 47,900 bodies, tmpfs | 32.1, 11.3, 10.3 | 2,416, 4,241, 3,819 | 1.24, 1.47, 1.35 | 2.01, 1.87, 1.37 |
| `overflow`, about 300,000 bodies of 1 KiB, tmpfs | 69.1, 38.5, 47.2 | 15,000 | 2.38, 1.37, 1.40 | 2.79, 1.82, 1.91 |

The host was contended in the third run of the first row and in the first run of the second.

The baseline heals `single-replica` quickly because it breaks the latency promise. Its pacer compared latency with the
time before the rebuild, which included the saturated preload, so it hardly ever slowed down. `repair-pacing.md` follows
what came next, and `docs/performance.md` has the baseline's throughput beside the current one.

## Cluster version 4 against it

An idle 32-core AMD EPYC virtual machine ran 9950832, ff7e82e and 3338524e4 in turn, three times, on a tmpfs that had been filled once beforehand.
The commands are in [the manual](../docs/performance.md#against-earlier-versions). The current `kavrel-bench heal` cannot drive 9950832, and neither can that of ff7e82e:
both read the cluster map to find the affected shards, and that server cannot decode the request. So its heal used its own harness, which has the same preset.
With one shard, both harnesses measure the same keys. The current harness drove all other runs.

No request failed and no answer was wrong. Every heal ended with the read-back of every key and `kavrel verify`. The kill caused 4 to 17 retries.

| Commit | Healed, s | MiB/s | PUT p50, p99 ratio | GET p50, p99 ratio | PUT p99 before, during, ms | GET p99 before, during, ms | CPU-s per GiB |
|---|---|---|---|---|---|---|---|
| 9950832 | 27.48 | 690 | 1.01, 1.45 | 1.01, 1.42 | 3.4, 5.0 | 2.8, 4.0 | |
| ff7e82e | 42.80 | 444 | 1.10, 1.31 | 1.09, 1.35 | 2.9, 3.8 | 2.1, 2.8 | 4.43 |
| 3338524e4 | 7.44 | 2,554 | 1.22, 1.64 | 1.20, 1.76 | 3.1, 5.1 | 2.0, 3.5 | 3.42 |
| 9950832 | 27.41 | 692 | 1.16, 1.58 | 1.20, 1.73 | 3.0, 4.7 | 2.2, 3.8 | |
| ff7e82e | 42.98 | 442 | 0.90, 1.12 | 0.87, 1.22 | 3.9, 4.3 | 2.5, 3.0 | 3.07 |
| 3338524e4 | 7.26 | 2,616 | 1.20, 1.68 | 1.22, **2.07** | 2.8, 4.7 | 1.7, 3.5 | 3.32 |
| 9950832 | 27.42 | 692 | 1.15, 1.58 | 1.15, 1.71 | 2.9, 4.6 | 2.2, 3.8 | |
| ff7e82e | 43.71 | 435 | 1.06, 1.26 | 1.05, 1.37 | 3.0, 3.8 | 1.8, 2.5 | 3.87 |
| 3338524e4 | 7.17 | 2,650 | 1.15, 1.69 | 1.14, 1.93 | 3.0, 5.2 | 2.0, 3.8 | 3.26 |

The rebuild is 5.9 times as fast as that of ff7e82e, and 3.8 times as fast as the baseline's. It pays with latency: the GET p99 missed the goal of 1.75 in every run,
and the promise of 2 in one. The p99 during the rebuild was the same in that run, and the p99 before it was lower.

Each cell has operations per second, the p99 in ms, and the CPU-ms of all nodes per operation.

| Commit | `put` | `put-4k` | `get-zipf` | `get-uniform` |
|---|---|---|---|---|
| 9950832 | 8,613; 45.6; 3.23 | 17,776; 26.1; 1.53 | 32,285; 10.6; 0.74 | 27,396; 12.4; 0.91 |
| ff7e82e | 10,384; 41.6; 2.53 | 22,974; 18.6; 1.10 | 42,838; 8.8; 0.49 | 32,674; 13.3; 0.68 |
| 3338524e4 | 10,404; 41.6; 2.44 | 22,204; 22.5; 1.10 | 41,897; 9.4; 0.48 | 33,365; 13.5; 0.65 |
| 9950832 | 8,291; 49.8; 3.37 | 17,944; 26.1; 1.53 | 31,645; 10.8; 0.75 | 25,585; 13.0; 0.96 |
| ff7e82e | 10,008; 41.6; 2.58 | 22,595; 19.7; 1.11 | 42,629; 8.7; 0.50 | 33,243; 12.6; 0.69 |
| 3338524e4 | 10,704; 40.4; 2.36 | 22,398; 21.0; 1.09 | 43,975; 9.1; 0.46 | 33,653; 13.7; 0.65 |
| 9950832 | 8,669; 46.5; 3.24 | 18,753; 23.9; 1.49 | 32,755; 10.4; 0.74 | 27,953; 11.9; 0.90 |
| ff7e82e | 10,219; 42.1; 2.56 | 22,284; 19.7; 1.13 | 43,484; 8.4; 0.48 | 34,209; 11.9; 0.66 |
| 3338524e4 | 10,588; 40.0; 2.40 | 22,119; 21.4; 1.10 | 43,207; 9.3; 0.47 | 32,403; 13.3; 0.67 |

The medians are 1.22 to 1.34 times the baseline's. Against ff7e82e, only `put` is faster, by 4%. `put-4k` is 2% slower, and the p99 of the last three workloads is 7 to 8% higher.

### With the stricter pacer

Commits ea08788e3 and 6a4b53bcc then removed rules from the pacer, so the latter ran alternately with ff7e82e on another machine, whose host was contended.
The wait is the time that the machine's cores waited for the host's during the whole run, the throughput included.

| Commit | Wait, s | Healed, s | PUT p50, p99 ratio | GET p50, p99 ratio | `put` | `get-uniform` |
|---|---|---|---|---|---|---|
| ff7e82e | 1,229 | timed out after 148 | | | 5,890; 90.5; 2.87 | 9,945; 97.0; 1.12 |
| 6a4b53bcc | 489 | 12.33 | 1.01, 0.91 | 1.00, 0.92 | 7,823; 60.8; 2.63 | 17,949; 35.9; 0.81 |
| ff7e82e | 355 | 43.60 | 0.54, 0.73 | 0.50, 0.73 | 9,849; 45.1; 2.50 | 31,812; 14.1; 0.68 |
| 6a4b53bcc | 16 | 7.07 | 1.21, 1.78 | 1.26, 1.99 | 10,337; 43.3; 2.41 | 31,691; 14.5; 0.67 |
| ff7e82e | 37 | 42.68 | 0.97, 1.26 | 0.95, 1.35 | 10,076; 46.0; 2.48 | 31,566; 13.7; 0.68 |
| 6a4b53bcc | 92 | 11.07 | 1.49, 1.78 | 1.42, **2.03** | 9,686; 45.1; 2.44 | 30,649; 16.7; 0.67 |

Ratios below 1 come from a disturbed baseline. These runs cannot separate the effect of the host from that of the stricter pacer.
