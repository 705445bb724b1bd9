# Coding starved a rebuild

Found by an independent test of healing. With `STANDARD_IA` objects queued and `repair-rate` at 4 MiB/s, the rebuild of one of five nodes took 74 to 80 s, against 24 s without them.
With uplinks of 4 MiB/s it took 94 s, and at 1 MiB/s 507 s against 135 s.

## Cause

Fragments, snapshot pages, fetch requests and credits share one queue on each repair connection, and all connections get equal shares of the cap. A leader queued up to 8% of `--memory` of stripes.
Each page and each credit waited for that queue, and the pacer reacts only to the latency of clients.

## Options

| Option | Result |
|---|---|
| Let small frames pass queued bodies, or give fragments a connection | Not built. Coding would still take half of the cap. |
| Start no stripe during a rebuild | Not built. A rebuild can wait without end, also for the space that coding would free. |
| One stripe at a time, for a tenth of the time | Chosen. |

## Fix

A node codes at that duty cycle while the map has a rebuild, or while it has sent or received bodies that lack a copy for 5 s. The second condition covers a wiped body disk, which changes no placement.
Stripes that restore redundancy are exempt. The stripes in flight are also bounded by 2 s of `repair-rate`, because those that are queued when a rebuild starts cannot be withdrawn.

| Limit | Before | After | Without coding |
|---|---|---|---|
| `repair-rate` of 4 MiB/s | 74 and 80 s | 31 s | 24 s |
| Uplinks of 4 MiB/s | 94 s | 38 s | 23 s |

These are single runs on a busy machine.

## Cost and remainder

Coding is slow for as long as any rebuild lasts. A link that is slower than `repair-rate` still drains the queued stripes once, when the rebuild starts. The fragments of a wiped body disk are decoded beside coding as before.

## Tests

`TestTransitionYieldsToARebuild`.
