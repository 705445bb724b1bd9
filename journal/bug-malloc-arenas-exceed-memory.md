# The second site's memory exceeded `--memory`

Found by a soak of 30 minutes: it rose from 198 to 271 of 256 MiB at the second site, whose metadata grows because it keeps deleted versions.

## Cause

A build with cgo, which `go build` makes wherever a C compiler exists, allocates Pebble's block cache with `malloc`. The Go runtime's limit leaves 15% of `--memory` for it.
glibc gives each thread its own arena. A block is often allocated in another arena than the one that its predecessor has left, so each arena grows towards its own peak.

One node with `--memory 256MiB` and `GOMAXPROCS=32` took 60,000 PUTs with up to 5 KB of metadata, beside HEADs. The cache may have 38 MiB. One run each:

| Build | Resident MiB of the arenas after 36,000, 48,000 and 60,000 PUTs | Peak MiB | CPU seconds |
|---|---|---|---|
| Before | 21, 51, 67 | 245 | 73 |
| With `MALLOC_ARENA_MAX=1` | 19, 31, 35 | 216 | 72 |
| With the fix | 12, 31, 34 | 215 | 74 |

The soak's processes no longer existed, so this is the cause only by its conditions and its size. The static build of the manual has no `malloc`.

## Wrong guess

A structure that grows with the cluster's age. The maps of the long-lived services were listed, and those that are not keyed by node or shard were read. Each has a bound, except the catalog of segments, which follows the disks' size.

## Fix

The program sets `M_ARENA_MAX` to 1 before the Go runtime starts its threads.

With it, 13 minutes of the same soak on a busy machine peaked at 210 and 207 MiB at the two sites. That run was interrupted to free its cores, and had no control.

## Cost

Misses of the block cache share one lock. That was not measured on more than eight cores.

## Test

`TestProgramUsesOneMallocArena` in `cmd/kavrel`.
