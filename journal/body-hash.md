# Body hash

**Problem.** A write hashes its body at the gateway and on three replicas. CPU time limits a busy cluster, not the wall time of one hash.

`go test ./internal/chunk -bench Hash -benchtime 150ms -count 3` on a busy 32-core AMD EPYC with AVX-512; process CPU µs per hash, range of three runs:

| BLAKE3 implementation | 4 KiB | 160 KiB | 4 MiB |
|---|---|---|---|
| `zeebo/blake3` | 3.1 | 49-56 | 1,466-1,625 |
| `lukechampine.com/blake3.Sum256` (goroutines) | 2.4-2.6 | 59-81 | 1,478-1,683 |
| **Its `guts` package on one goroutine** (chosen) | 2.6 | 29-34 | 880-1,577 |

The parallel version finishes 4 MiB in 0.4 ms of wall time, but at 160 KiB it costs twice the CPU and is slower by the clock too (44-58 µs against 30-34). The chosen code is a short recursion over the tree. A test compares it with `zeebo/blake3` around each block, chunk and SIMD boundary.
