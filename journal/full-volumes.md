# Full volumes

## Problem

Only bodies were checked against the reserve. On three 256 MiB tmpfs volumes, f128536 refused uploads, then accepted about
1,700 empty objects with 2 KB of metadata each, and then failed requests. Pebble repeats a failed flush or compaction
without a pause, and must write a table and a manifest to open, so a full node could neither stop nor start.

## Space for deletes and restarts

A free-space threshold does not bind other programs, so the node has to own the blocks.

| Option | Result |
|---|---|
| One ballast file, deleted at the first error | Not built. A program that still writes takes all of it immediately. |
| Open Pebble read-only | Not built. A delete is a log entry, and an election is a write too. |
| 1 MiB files, one released per failed write (chosen) | A restart on a volume with no free byte used 1 to 6 of 32 MiB. Against a writer that took all free space every millisecond, two restarts and 365 reads and deletes used 7 to 26 MiB, and none failed (three runs). |

A write is repeated, but never a sync. Compactions and incoming snapshots leave a quarter of the ballast, because their
partial files are deleted only after Pebble has opened again.

## Who refuses

| Option | Result |
|---|---|
| The leader, by its own volume | Not built. A smaller follower fills unnoticed. |
| The leader, if no quorum has space | Not enough. A full node keeps growing through its other shards, and two such nodes end the shards that they share. |
| Also if any member is about to run out | Written first, and dropped before it ran: one machine with a large log file would stop all writes of a three-node cluster, which is worse than its death. |
| The quorum rule, and a follower that is about to run out drops entries that add data (chosen) | It falls behind as a slow replica does, and stays a gateway. It cannot apply later deletes, so only the operator can give it space. |

The threshold is half of the reserve, below the point where repair stops. At the uploads' threshold, one full body disk
that shares the metadata's volume would block the node's other disks. The same test now gets 507 after 1,400 to 1,600 empty objects.

**Wrong guess.** Refusing a repeated proposal seemed harmless. But volumes fill together, the first full leader transfers
its leadership, and the interrupted requests then had an unknown outcome that no leader would resolve. They are now
admitted down to the critical level.
