# Recorded histories for coding, events and a second site

`kavrel-bench faults` checked only the linearizability of current values. P6 to P8 had tests of chosen sequences, but no record of real processes under mixed faults.

## Design

- **The version listing is the reference.** A history cannot say whether a write with an unknown outcome has committed, nor order concurrent writes. In a versioned bucket the final
  listing does both, so the checks of events and of a replica are comparisons and need no search. The listing is checked against the history first.
- **The replica is listed, not sampled.** `kavrel-bench feed` polls every 50th write, which cannot find an uncommitted or a vanished version. The log keeps the first and last listing of each version.
- **Rounds.** Write-once keys made space grow in any soak. Each round's versions are deleted after the next round.
- **A soak spares one node.** Restarts would otherwise reset a leak every minute.
- **M holders fail only without writers.** Four nodes span two of three zones, and a new body may be on two nodes only. Under load, one whole zone is wiped instead.
- **Partitions are a script.** On loopback all peers have one source address, so a proxy cannot cut a pair. Each node gets a network namespace.
- **CI runs the checks on constructed records only.** A failover of real processes takes over a minute on a busy machine. `TestRecordCheckFindsEachViolation` has one case for each rule.

## Each check can fail

Each change was built with `-overlay` and ran for 10 s on real processes.

| Change | Reported |
|---|---|
| Events are ordered by position instead of by key | 630 violations of the events, the first of them of order |
| A refused delivery counts as a success | 991 violations of the events |
| The complete time is 300 ms too late | 43 changes that the replica lacked |
| Deletions are not sent | 68 |
| Six holders of 5+4 lose their bodies | an unreadable version |

## Runs

All ran on 32 cores that other work kept at a load of 50 to 160, so none says anything about P4. None found a violation.

| Run | Seeds |
|---|---|
| `coding,events,failover` with splits, 9 nodes in each site, 25 s to 5 minutes | 1 to 4, 61 |
| The same on 12 nodes with `replace-after=1s` | 31, 32 |
| The same on 6 nodes with bodies of up to 10 MiB | 41, 42 |
| `events,failover` with splits, 4 nodes, rounds of 12 s | 12 to 15 |
| `bench/partitions.sh`, 60 to 150 s | 1, 7, 8 |
| The soak: 30 minutes, 307 faults, 154,548 operations | 21 |

At the soak's first site, the maxima of each three minutes from the ninth minute on were 223 to 228 MiB of RSS, 166 to 238 descriptors and 934 to 1,030 MiB of disk.

In the soak, the second site's disk grew from 0.7 to 2.2 GiB, because it keeps deleted versions for 30 days. Its largest RSS rose from 224 to 247 MiB in the last 18 minutes, under `--memory=256MiB`.

## Findings

- [`replication verify` never ended during deletions](bug-verify-never-ends-during-deletions.md). It appeared only once faults ran during the failback's commands, which lengthened the lag.
- Three times, a node was killed within seconds of other faults and the cluster was not ready for 18 to 20 s after its restart. Two of those followed a pause, so a node that counted as slow may have
  failed `/readyz`. The logs were not kept, 27 kills without pauses did not repeat it, and the cause is not established.
