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
