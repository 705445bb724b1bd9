# Copy detection stopped or drained healthy clusters

Found by an independent test of [copy detection](copy-detection.md), on real processes except for the first case. No release has these.

| Symptom | Cause | Fix |
|---|---|---|
| After a power loss on btrfs, a node could take its directory for a copy. Two such voters beside a third stop their shard. | Before Linux commit 1ef94169db09 of 2025, the log tree omits the birth time, so a file that was synced since the last transaction returns with zero there. The origin file is that new for up to 30 s of each minute. | A birth time before 2020, or after the file's change time, is no evidence. |
| Beside a program that takes all free space, an idle node went from 40 to 34 MiB of ballast in four minutes, against 37 MiB with the fix. Without ballast, a renewal ends the process. | The renewal was a write that the node cannot omit. | It bypasses the space guard. If it fails in a copy, the stale file is deleted, or every later start would find a copy again. |
| In a cluster of two nodes, moving one by copying stopped every group until `cluster recover`. | A rolled-back voter grants no vote, and the other has no majority alone. | That other voter is in every quorum, so the full check suffices beside it. |
| With two copies and a wiped third node, `cluster recover` planned only the control group, and all GETs still got 503. | A shard skips a wiped voter only once its successor has a map. Until then the copies were undecided, and counted as able to vote. | A copy reports itself as rolled back as soon as that outcome is certain. |

The btrfs case was read in the kernel's commit message; the test machine's kernel has the fix. `syncfs` after each renewal would also force the transaction,
but it writes every dirty page of the volume. A creation time in a past transaction, by preparing the file a minute early, depends on the commit interval.

The rule for two voters does not extend to a joint membership. A voter can be in every quorum of that, while the others have left it and committed more.

Moving a `dev` directory seemed to fail too, with `cp -r`, tar and `mv`. The cause was the test's Ctrl-C between `cluster init` and the file that records it:
every later `kavrel dev` repeated the init and exited with its refusal. It now accepts that refusal.

## What held

| Run | Result |
|---|---|
| Six nodes under PUT, DELETE, tagging and multipart load, with 28 kills, pauses, drains, reboots and copies of one or all nodes | 83 replicas were destroyed. Three files of unproven entries were written, and their node deleted them. No key was wrong. |
| The same with ff7e82e and this release mixed under `hold-upgrade`, a return and the upgrade | No origin file before version 4, and no wrong key |
| A copy of all three or five nodes, started 28 times with its own `--join` list beside the running originals | Every copy exited with status 3, and no original restarted. |

## What cannot be detected

After all nodes have moved to new addresses, the old directories start as a second cluster unless their `--join` list leads to a moved node.
They have the disks and markers of a cluster that was merely stopped. The moved nodes could probe their old addresses, but a copy that was made for a test would then stop its original.

A cluster that is moved while a wiped or removed node is still a voter needs `cluster recover`, which then loses nothing. Ignoring a voter that the copy's own map lists as gone
would let two restored voters continue beside the absent node that has since replaced it.
