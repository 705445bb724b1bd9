# The change feed

## Problem

Nothing told a worker about an upload: one listing of 1.5 billion objects takes 22 hours. A second site needs the same information. Both must
survive leader changes and outages of any length, while apply never waits and never refuses a write for a consumer's sake.

## One log with cursors, or a queue for each subscription

The first design had one table of events in each shard, a cursor for each consumer, and dropped the oldest rows at a limit. It was not built.

| | One log with cursors | A queue for each subscription |
|---|---|---|
| Rows for each change | 1 | 1 for each consumer whose filter matches |
| A dead consumer | keeps every bucket's events, including those that its filter excludes | keeps its own |
| Backlog and lag | need a scan | are counters in the queue's row |
| One event that fails | needs a retry table | stays where it is |
| `x-amz-replication-status` | position against cursor and retry table | one point read: is the version's event still there? |
| Filter | the consumer's, from a map that may have changed since | apply's, at the revision of the write |

The queues cost a second row in a bucket with both consumers, and remove three mechanisms. A queue may have as many bytes as all queues leave free, the
dynamic threshold of packet switches: one dead consumer takes half of the limit, n take n/(n+1), and a live one always has room.

A full queue drops the newest event, not the oldest. That needs no deletion in the path of a write, and the gap has its natural position. A gap that grows
moves to a new position: its consumer may be delivering the old one, whose acknowledgement would otherwise cover events that it never reported.

## One record for each message

Batches of 100 would need one request in flight for each shard, and no window. But AWS sends one record, so many receivers read only `Records[0]`, and would lose 99
events without a sign. A batch also has another ID after a leader change, and one refused event blocks its shard. Single records need concurrency between keys,
which replication over 80 ms needs anyway. The price is one event per round trip for one key.

A failure skips its key for the rest of a pass over the queue. Three failures in a row mean an outage, with one attempt every 5 s. Events that later ones have
overtaken do not count: otherwise a few that the receiver always refuses would put a healthy one into that mode at each pass.

## Replication sends states

An event only names a version, and the sender reads its present state. A stamp orders the states at the destination. The row's revision cannot, because a recovery
rolls it back. The stamp is the queue's last position, read in the same view, and positions include the membership generation.

A full queue marks the version's own row, and a scan later queues the marked rows. So an overflow costs a local pass, and remote work only for the changes. Deletions leave
no row to mark, so they get a larger share of the limit, and then a gap. The same scan, with a comparison, serves the first synchronization, recoveries and `verify`.
Apply reads each page again and queues all that the leader has not listed as equal. If the leader listed the differences instead, a version that
changed between its read and its entry would be passed and never sent.

The time of a queue's first event bounds all later ones, because they committed after it was proposed. The minimum over the shards is the complete time.
If a shard does not answer, the destination gets no new time. Sending "unknown" would erase the time just when the first site fails.

## Wrong guesses

- **A recovery is a jump of 16 membership generations.** Five wipes of an idle shard in 17 s did the same between two entries, and the simulation reported a false gap.
  The term, which a recovery raises by 65,536, is unambiguous.
- **The feed should stop growing when any replica is critically full.** Uploads continue on the other two, so one full disk would have turned all their events into a gap.
  It now takes a majority.
- **The property test covers the order of a key's versions.** Its 20 default cases passed without that guard. It has its own test now.

## Against MinIO as a destination

A test with a real MinIO (2025-01-20) found what no model had: an import gave each version the default retention of the replica's bucket. Reading the code for the same kind of fault found
that a lock or a private ACL set after the first transfer never arrived, and that a key stayed deleted after its delete marker was removed. Metadata of an object cannot change, so each of these now writes
the object again. That broke the search for a version, which stopped at the first older one: `verify` sent four versions again. Such an object now says that it is late. Ceph and AWS are untested.

## Measurements

`kavrel-bench feed` on tmpfs, with real processes.

A ten-minute outage of the webhook at 200 PUT/s on three nodes, with two kills and two wipes: 120,611 events, none lost, 139 repeated, and 17 s to drain.

One node on each side, 15,000 objects of 16 KiB, on a machine with a load average of 25 to 90, so only large ratios count. Each figure is one run, in versions per second:

| Round trip | Existing objects | Import | MinIO's resync | MinIO, replicating during the upload |
|---|---|---|---|---|
| 80 ms | 2,126; 1,471 | 995 | 63 | 1,265; 478 |
| none | 3,503 | 2,367 | 636 | |

The two figures in a cell are from two consecutive pairs of runs, the second on a busier machine and with 512 calls for each node instead of 256. MinIO had `replication_priority=fast`.
An import needs two round trips for each version, lists between its pages, and lists everything again at the end.

Three runs on an idle 32-core machine, with three nodes for each cluster, an 80 ms round trip, and phases of 2 to 4 s. Both clusters, the proxy, the receiver and the load share those cores.

| | Goal | Runs |
|---|---|---|
| Event delay at 5,000 PUT/s of 4 KiB, p99; lost events | under 1 s; none | 1.5, 1.7, 1.4 ms; none |
| Lag at 1,500 PUT/s of 4 KiB, p99 of every 50th version | under 5 s | 154, 413, 53 ms |
| The reported lag meanwhile, p99 | | 1.0, 1.4, 1.0 s |
| Lag through a wipe on each side, 16 KiB, p99 | under 60 s | 103, 57, 362 ms |
| Existing objects, of 25,000 | the destination's limit | 4,963, 5,103, 5,819 a second |
| Backlog of a 12 s outage, with the wait for the next attempt | the same | 5,499, 5,551, 5,461 a second |
| `replication verify` | | 7,324, 7,436, 7,157 a second |
| Import, with its comparison | the same | 2,039, 2,019, 2,048 a second |
| PUT p99 with a webhook, over that without | 1.25 | 2.15, void, 1.61; p50 1.31, void, 1.33 |
| PUT p99 with a replication, over that without | 1.25 | 1.93, 6.12, 1.46; p50 1.07, 1.20, 1.26 |

**The PUT latency misses its goal**, from a p99 of 3.5 to 5 ms. The runs cannot tell how much of that is the consumer's own load on the shared machine, and no profile was taken. The measured phase also includes
the opening of the connections. Apply of an acknowledgement, which reads and deletes up to 1,000 rows in one entry, is the first suspect at the source. In the void run, the phase without a subscription had a p99 of 1.2 s, for an unknown reason.
The destination's limit was not measured in these runs. Round trips bound the import: 256 versions for each node at two round trips each, and a listing that does not overlap them.

## With cores for each site

`taskset -c 16-31 kavrel-bench feed --site-cores 8 --nodes 3 --size 4KiB --duration 3s --dir /dev/shm` on an idle 32-core machine, three alternating runs.
The benchmark now has a phase that opens the connections to the second site, and reports its ratio separately. The later commit also has unrelated changes.

| At 1,500 PUT/s | af60edf9 | 7ae5ad75 |
|---|---|---|
| PUT p99 without a replication, ms | 3.2, 2.8, 2.8 | 2.9, 3.0, 2.8 |
| Ratio of p99; goal 1.25 | 1.31, 1.37, 1.22 | 1.21, 1.28, 1.45 |
| The same while the connections open | 1.53, 1.36, 1.42 | 1.37, 1.37, 1.20 |
| Ratio of p50 | 1.13, 1.16, 1.06 | 1.12, 1.05, 1.05 |
| The source's added CPU time for each PUT, microseconds, of about 2,450 | 802, 987, 844 | 642, 498, 524 |

Most of the earlier 1.5 to 6.1 came from the shared cores. **The median of 1.28 still misses the goal**, by less than the spread: a p99 of 3 s rests on 45 requests.
A profile did not show the apply of acknowledgements, the first suspect, among the large items. The HTTP client's writes had 9% of the source's samples, and the sender's own reads about 10%.
So a version of up to 64 KiB now leaves in one write instead of several, and its chunks come from the row that the leader has read, without a quorum's confirmation.
Together those cut the added CPU time by 38%, and the p99 by nothing measurable. They were not measured singly. What remains is one HTTP request and one body read for each version, on the cores
that serve the clients. Several versions in one request are the next step.

| 30,000 versions of 4 KiB, each second | Runs | Limit |
|---|---|---|
| Import, with its comparison | 5,303, 5,336, 5,414; earlier 2,040 | not profiled again |
| Existing versions | 5,458, 5,721, 5,040 | A closed loop writes 10,000 to 11,200 on such a site. The 5.5 s include the start and the last acknowledgement, which waits 1 s. |
| `replication verify` | 7,091, 6,898, 6,978 | one round trip for each 1,000 listed versions |

The import gained from four changes, measured only together: a version's description and content share a round trip, a node copies 512 versions at once, a listing overlaps the previous copies,
and a Kavrel remote returns several pages in one answer. The first used `sync.OnceValues`, whose mutex stopped the simulation's clock and hung two schedules.

The lag through a wipe at each site had a p99 of 662, 482 and 364 ms, and the reported lag at most 2.7 s. Those runs had 10 other cores, beside the runs of the last table.
On a machine with a load average of 45 or more, one run had 10 s, and two did not finish within their 130 s.

**Twice MinIO's replication is not established.** The workload `minio` measures it, but the idle machine had no `mc` on its path. With one node for each site and a load average of up to 96,
one run imported 1,545 versions a second from Kavrel and 1,185 from MinIO, while MinIO replicated 1,310 during its upload. MinIO's own rate was 735 two minutes earlier, so those ratios say little.
