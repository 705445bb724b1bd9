# A recorded history on 90 machines

**Question.** Do the promises hold at the brief's size while nodes, disks, links and the whole site fail? The [local runs](recorded-promises.md) cannot cut a machine's power.

Commit 993c6f3c ran on 90 four-core virtual machines in six zones, with 720 shards and a second site of three. A power loss there drops the writes that were not synced.
For 270 s, nine generators sent 6,000 PUT/s of 16 KiB and 3,000 GET/s. Three more ran `kavrel-bench history` with coding, a webhook and a replica, each with 48 clients and its own bucket.

| Second | Fault |
|---|---|
| 10 | power loss of one node, for 5 s |
| 25 | one node wiped |
| 45 | a zone cut off for 15 s, with clients on both sides |
| 70 | for 18 s, one disk at 10 IOPS, and one link with 25% loss, duplicates and reordering |
| 95 | the first node paused for 8 s |
| 108 | random bytes in the body files of one node |
| 118 | power loss of a zone, for 8 s |
| 142 | for 12 s, two zones can hear the others but not answer |
| 168 | a zone of 15 nodes wiped |
| 210 | power loss of all 90; the buckets are promoted at the second site; the first starts again at 224 |

| Check | Result |
|---|---|
| P1 to P3: three histories | 222,191 operations, linearizable, none wrong; 67,683 versions read back |
| P1, P2: the generators | 1,618,380 keys read back, none wrong or lost; 1.6% of the PUTs and 3.3% of the GETs had failed |
| P5 | healed when the load had ended. `verify` found 9 corrupt copies that the scrub had not reached; they healed, and all 4,915,615 copies then verified |
| P6 | 21,799 versions had the class `STANDARD_IA`, and 197 MiB were coded with 8+4 at the end |
| P7 | 79,467 events: every committed change delivered in order, 850 repeats, nothing uncommitted |
| P8 | the replicas had all that preceded their reported time, and nothing uncommitted. The old site turned read-only |

This run had no failback, split, full disk or wrong clock, and did not judge latency. Failed requests were not attributed to single faults.
