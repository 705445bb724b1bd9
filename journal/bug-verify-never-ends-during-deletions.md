# `replication verify` never ended during continual deletions

## Finding

A [fault run](recorded-promises.md) with seed 51 stayed in the `replication verify` of its failback for 560 s, until it was stopped. The scans had ended long before.
The link was down more than half of the time, but the complete time advanced, so each wait ended.

It needs no fault. On two clusters of three nodes, beside 32 clients of which 4% of the requests delete a version permanently, the command was
interrupted after 45 s. It took 2 s once the clients had stopped. At about a tenth of that request rate it ended after 4 s.

## Cause

A page of extra versions includes those whose deletion is under way. The command waited for the queue and listed the page again, until a listing had
no version that the previous one lacked. With continual deletions in the range of one page, every listing has a new one. A lifecycle rule or a longer lag makes that likelier.
The output was never wrong.

## Fix

The candidates are those of the first listing. After one wait, the command lists their range again and keeps the candidates that are still there.

| Option | Why not |
|---|---|
| A limit on the repetitions | The last listing would report deletions in progress as extra versions. |
| The intersection of two pages | New and deleted versions move the end of a page. A version between the two ends would be skipped, so the second pass continues to the first page's marker. |

The same load then took 5 s. `TestVerifyEndsDuringContinualDeletionsAndListsEachExtraVersion` fails with the former loop.

Seed 51 still took over 300 s, which the fix was wrongly expected to end. Its lag was about 100 s, and each page with a deletion under way cost one wait.
The command now collects up to 100,000 candidates from all pages, and waits once for them. The fault run also spaces its outages by more than the sender's retry delay.

With `--seed 51 --features events,failover --nodes 4 --shards 4 --duration 25s --delay 500ms --interval 40ms`, `verify` took 12 s under faults.
With the former spacing, in which the link is down half of the time and the lag keeps growing, it took 225 s. Both runs passed.
