# Promise check of the parallel commit

An independent check of P1, P2, P3, P5 and I10 after the [parallel commit](parallel-commit.md), the leader's row cache and immediate
elections. It found no violation in one run of 335 s with faults, and none in a control run without them.

## Method

Five two-core machines served 30 shards. A power loss dropped unsynced writes and the runtime directory. Four clients ran at once:

| Client | Volume under faults | Result |
|---|---|---|
| `history`, 4 hot keys | 57,089 operations | linearizable |
| `history`, 48 hot keys | 78,021 operations | linearizable |
| `load --read-back`, with overwrites and deletes | 55,886 PUTs, 47,967 keys read back | no wrong answer |
| The AWS SDK on a versioned bucket | 28,005 PUTs, 27,890 versions read back | no missing, duplicate or reordered version |

The last client followed each PUT with a listing, a version listing or a GET, at once or within 1.2 s. Half of its PUTs were
conditional. It discarded 5% of the successful responses, so that the SDK retried calls that had taken effect.

`gateway_parallel_commits_total` counted 90% of the successful PUTs, and 95% in the control run.

## Faults

The slowest call is that of the versioned client, with retries on random nodes. Status was sampled every 2 s.
Times follow the schedule, of which a step could run 2 s late.

| Fault | Duration | Slowest call | Healed after the fault's end |
|---|---|---|---|
| Power loss on one node, twice | 3 to 4 s | 1.3 s | 6 s |
| Power loss on one node, which is then wiped | 1 s | 13.1 s* | 9 s |
| Partition of one node, then its power loss | 5 s | 13.2 s* | 6 s |
| Power loss on all, disks capped at 2,000 IOPS | 2 s | 13.1 s* | 2 s |
| Power loss on all, and one is wiped | 2 s | 13.1 s* | 4 s |
| Power loss on all, and one returns late | 20 s | 22.5 s | 4 s |
| Partition of two nodes from three | 15 s | 16.3 s | 5 s, and again 9 s |
| One-way partition of one node, each direction | 12 s | 12.5 s | 6 s |
| Pause of one node, twice | 2 and 5 s | 5.4 s | 1 s |
| Power loss on all, and one stays down | about 305 s, until `node skip` | calls failed | 28 s, on four nodes |

\* The client's 13 s timeout, for a request in flight to a gateway that lost power.

- The slowest 503 took about 10 s. In the one-way partitions only the affected node answered 503.
- While one node stayed down after a power loss on all, its 18 shards were unavailable, as P3 documents for the start-up check.
  The last 503 came within about a second of `node skip`. No intent kept a key unavailable after that.
- Recovery logged one aborted intent without a copy, after the power loss on all with a wipe. That PUT was not acknowledged.

## Gaps

The schedule ran `node skip` without `--yes`, so the last outage extended into the read-back. Both `history` commands therefore ended with
`verdict fail` on a 503. Their records pass `check`, also with a listing of the healed cluster appended as a final read of every
written key. That compares ETags, not bodies. The read-back also missed 2,152 keys of `load`, 115 versions and 156 version listings.
