# `kavrel dev` deleted a user's files, and ignored commands after `fg`

## Problem

Each case ran the real program, the third in an interactive bash on a pseudo-terminal.

| Trigger | Result | Cause |
|---|---|---|
| `--data-dir` (such as `.`) has a directory `trash` | It was deleted at every exit, and by `wipe`. | The local cluster moves wiped nodes into a directory of that name, and deletes all of it. |
| `--data-dir` has an unrelated directory `node1` | The node started in it, and `wipe node1` deleted the user's files. | Nothing checked who had created it. |
| `kavrel dev &`, then `fg` | No command had an effect or an error. | With SIGTTIN ignored, a background read returns EIO, which ended the reader. |
| A line above 64 KiB | The same. | The scanner's error was dropped. |

## Options

- Refuse every non-empty directory without a cluster. Rejected: it also refuses `kavrel dev --data-dir d > d/log` and a mount point with `lost+found`,
  and it does not protect a directory that has a cluster already.
- Chosen: the trash is `.kavrel-trash`, and before the first init a `nodeN` entry without its `run/nodeN` is refused.
- The reader retries after EIO every 250 ms. An oversized line is reported and ends the commands, because its remainder could parse as one.

## What did not fail

Four piped wipes in a row on three nodes kept 40 of 40 objects. So did a wipe of the first node directly after a one-node cluster was
resumed with `--nodes 3` (four runs): a group with fewer voters than the nodes allow is not healed.
