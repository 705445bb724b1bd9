# The bugs of release 0.4.0, and of the features that followed it

Independent tests of eea5d304 gave each bug an ID: an area and a number for a new find, and K for one that was known. Cluster version 5 starts at 745062eb.
"Holds" means that the script which showed the bug passed once or more, and that nobody looked for its fix.

## Release 0.4.0

| State | IDs |
|---|---|
| Fixed, and tried by a new independent test | storage-1 to -6 and -8; clients-1, -2; core-1, -2; K69; input-1, -2; K13 |
| Fixed; no new test has tried it, or only in part | core-3, -5, -6, -8; limits-1, -2; clients-3; storage-9; review-1.1, -1.2, -2; operator-1, -2, -3, -5 to -11, -13; K58, K59, K70; [console-1 to -8](bug-console-states-what-is-false.md) |
| Holds since 8fc1e425 | limits-3, limits-5 |
| Has a fix in 8fc1e425, not checked again | K15, K40, K56, K60; parts of K30, K33, K43, K53 and K55 |
| Partly fixed | clients-4 (nginx misses a close under backpressure); storage-7 (at 90% full); operator-4 (only the advice); K7 (with a power loss); K18, K20, K25, K27; [K4](bug-last-two-voters-are-compared-late.md) (10 s instead of five minutes) |
| Speed, fixed | [K44](one-controller.md); [K49](rebuild-start-rate.md); [K76](disk-scheduler-on-noisy-hosts.md); [full-size-1](bug-rebuild-fills-its-receivers.md), in the simulation |
| Speed, partly fixed | [K47](where-the-time-goes.md#what-still-stands-in-the-way); [K48](rebuild-start-rate.md) (GET p99 is at the bound); K41 (a receiver runs near its hardware's rate; a lost disk still has one receiver) |
| Speed, tried and failed | [K50](catch-up-and-bad-source.md) |
| No fix is possible | K24 (the two requests are equal); K62 to K65, K67, K68 as argued before |
| Analysed, no attempt built | K32, K66 |
| Not reached | core-4 = clients-5; core-7 = operator-12; limits-4, -6; review-1.3; K51 (the floor still overrides the bound); every other K |

The script of storage-6 no longer sets up, because no log is recycled. A copy that crashes eea5d304 at the forged record and then starts the new build holds.

## Finds in the features of version 5

Three independent tests of 8fc1e425 found 26 bugs: 5 in coding and splits, 13 in sites, imports and users, and 8 in the operator's tools. Each has a fix, except that
a transition of over about 80,000 stripes in five minutes still looks at risk, and that an import refuses a version which an expiration would hide.
Nine histories with coding and splits had 435,000 operations, 350 faults and 228 splits, and no wrong answer.

Three tests of the first fixes found nine more. Six were caused by a fix, four of them by the bound on abandoned writes. All are fixed, except for the parts in the known issues.
Two tests of the later fixes found two more, and an audit another two. The fixes after 7f11b434 have had no independent test.
One of the former, a failback that [published a deleted version](bug-failback-publishes-deleted-version.md), now needs a full queue or an unreplicated lock.
A test of that fix and of the faster rebuild found three bugs of the failback, which are fixed. Its two histories of 406,847 operations through 29 faults had no anomaly, and no upload exceeded its cap.

At 7f11b434, a history of 304,985 operations through 9 wipes and 11 other faults was linearizable for all 3,276 keys. Its 19 anomalies were one wrong header,
and a run of two minutes after that fix had none.

## Leads that nobody has tried

All are from reading, unless they say otherwise.

- A move that ends during a split's copy does not abandon the split, so the child may be published on drained nodes.
- First PUTs into many empty buckets may delay a split's cut without a bound.
- A second clean stop replaces the tickets that an unused token still names.
- One voter's unproven log stops its shard's fragment collection, and may stall a drain.
- After SIGKILL, a thread that is stuck in I/O should still hold the ports and the data directory's lock.
- A damaged file in `quarantine/` may block a recovery, and a restart inside the process repeats no mount check.
- The fence of a revocation can spend all its parallel calls on unavailable shards.
- A change of the default encryption gives open uploads 503.
- `status` briefly said AT RISK during a split without a fault, and a resumed node ignored a new quota in 8 of 8 uploads. Both were seen.
- Twelve buckets with the largest lifecycle configuration fill the map's 16 MiB, which access keys share.
- `cluster import` ignores a lost bucket's hidden versions, and `cluster init --auto-split` is ignored beside an earlier release.
- A removed node is told to start "with an empty data directory", which would also empty the body disks inside it.
- The documented restore of a replica's backup got 403 for every object, because it lacks `replication promote`. That was seen once.
- `ok-to-stop` can miss a link that failed in the last 5 s. An excluded node that has been stopped for a minute blocks no write-off.

The fixes of the control group, of imports, of sites and of the operator's commands added no fault or check to the simulation.
An independent test ran the fixes of the logs, the control group and the S3 front beside release 0.4.0. An audit by reading, up to 4c6d23b7, found two gaps:
one in the recovery from a quarantined map, which is fixed, and a mismatched body that an earlier release takes out of quarantine, which is a known issue.
