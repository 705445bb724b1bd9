# Stripes of whole chunks, and how they are filled

**Problem.** Coded data must take at most 1.6 bytes per live byte, also after deletes, without making reads expensive on hard disks.

## Layout

Commit 0b93fec codes each chunk by itself and has the comparison; the next commit removes it. Disk times are from a model of 8 ms for an operation and 200 MB/s, not from disks.

| With 8+4: whole chunks / each chunk | Archive | Photos | 256 KiB chunks |
|---|---|---|---|
| Disk time of a GET, ms | 57 / 187 | 29 / 104 | 149 / 1,040 |
| Disk time of a rebuild, s per GB | 67 / 217 | 72 / 259 | 329 / 2,062 |
| Stored bytes per live byte, before deletes | 1.51 / 1.52 | 1.52 / 1.53 | 1.56 / 1.78 |
| The same after a third is deleted | 1.59 / 1.52 | 1.59 / 1.53 | 1.58 / 1.78 |
| Bytes rewritten per deleted byte | 0.78 / 0 | 2.03 / 0 | 0.39 / 0 |

Coding each chunk never rewrites, so its ratio does not depend on deletes, and it has 12 index rows per chunk instead of 1.5. Whole chunks win: a delete is paid once and in the background, and every read and rebuild costs under a third.

## Members

Bytes rewritten per deleted byte, with one rule changed at a time:

| Rule | Archive | Photos | Photos, deletes in 30 steps | Videos |
|---|---|---|---|---|
| **Eight size classes per doubling, by object and position** | 0.78 | 2.03 | 5.43 | 0.03 |
| One class per doubling | 1.04 | 2.98 | 10.29 | |
| Four | 0.82 | 2.14 | 5.99 | |
| Sixteen | 0.76 | 2.02 | 5.11 | |
| No stripes of one object first | 0.81 | 2.03 | 5.43 | 0.04 |
| Random order within a class | 1.72 | 2.08 | 5.65 | 1.90 |

Sixteen classes gain little, and let twice as many chunks wait in three copies.

## Coding again

A fixed threshold of dead bytes for each stripe cannot hold a goal for the total, so the shard's ratio decides. The goal is expensive: at 1.8 instead of 1.59, the archive rewrites 0.11 bytes per deleted byte instead of 0.78.

The first version left headers and metadata to a fixed margin, and ended at 1.616 with 256 KiB chunks. The ratio now includes them.
Each selection is packed before it is accepted, because a few live members can need as much parity as before, and would then be coded for ever.

**Miss.** A shard of 60 MB has two or three stripes, and stays at 1.62 to 1.66 through padding and empty slots. One of 170 MB meets the goal.
